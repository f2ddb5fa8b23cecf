"""A chain is added after a backup, and a packet of it is altered. The backup is restored, and the operator adds the
chain again, as the manual says. The tenant then reads and exports the time of the tampering.

Each answer must say that a restore has taken part of that period. Control: the chain is added before the backup.
"""
# Fixed: N896

import time

from harness import CONTROL, MODIFY, get, main, packet, send, stamp, wait_for
from restores import back_up, restore


def body(cluster):
    token = cluster.add_tenant("a")
    if CONTROL:
        cluster.add_chain("a", "web", 100)
        time.sleep(3)
    back_up(cluster)
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(3)
    since = stamp(time.time())
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 5)
    until = stamp(time.time())
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 10, "the finding")
    token = restore(cluster)
    time.sleep(5)
    silent = []
    if not get(token, f"/v1/incidents?type=tampering&since={since}").get("lost"):
        silent.append("incidents, before the chain is back")
    assert "lost" not in get(token, f"/v1/incidents?since={stamp(time.time())}")
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(8)
    signer, file = cluster.cli(token, "signer")[1].strip(), cluster.path("export")
    cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", file)
    commands = [
        ["incidents", "--type", "tampering", "--since", since],
        ["observe", "web", "--verdict", "tampered", "--since", since],
        ["check-export", file, "--signer", signer],
    ]
    for words in commands:
        code, out, err = cluster.cli(token, *words)
        print(words[0], "says:", repr(out + err))
        assert code == (3 if words[0] == "check-export" and "INCOMPLETE" in out else 0)
        if "restored" not in out + err:
            silent.append(words[0])
    return bool(silent), f"a shown tampering is gone, and these say nothing of a loss: {silent}"


main(body, gateways=1)
