"""A chain `web` was removed before the backup. Afterwards a new `web` is added, and has a packet altered. The backup
is restored, so the name means the old chain again.

Reads and the export of `web` for that time must fail, or tell of the loss. Control: the old chain had another name.
"""
# Fixed: N1038

import time

from harness import CONTROL, MODIFY, get, main, packet, send, stamp, wait_for
from restores import back_up, restore


def body(cluster):
    token, old = cluster.add_tenant("a"), "other" if CONTROL else "web"
    cluster.add_chain("a", old, 100)
    time.sleep(2)
    cluster.run("chain", "remove", old, "--tenant", "a")
    time.sleep(15)
    back_up(cluster)
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    since = stamp(time.time())
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 4)
    until = stamp(time.time())
    wait_for(lambda: get(token, "/v1/incidents?type=tampering&chain=web")["incidents"], 10, "the finding")
    token = restore(cluster)
    time.sleep(6)
    silent = {}
    for words in (
        ["incidents", "--chain", "web", "--type", "tampering", "--since", since],
        ["observe", "web", "--verdict", "tampered", "--since", since],
        ["export", "web", "--since", since, "--until", until, "--out", cluster.path("export")],
    ):
        code, out, err = cluster.cli(token, *words)
        if code == 0 and "restored" not in out + err:
            silent[words[0]] = out + err
    return bool(silent), f"a shown tampering is gone, and these say nothing of a loss: {silent}"


main(body, gateways=1)
