"""While the ledgers are down, the tagger's clock is two hours fast for 5 s, and the chain's last packets pass. One is
altered. The ledgers return, and the last hour is exported at once.

Each export must hold the tampered verdict, or be INCOMPLETE. Control: the clock is right. Needs libfaketime.
"""
# Fixed: N1125

import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, main, packet, read_all, send, stamp
from restores import LEDGERS


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 0)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(4)
    send(lambda n: packet(100, 9000 + n), 100, 1)
    time.sleep(6)
    for node in LEDGERS:
        cluster.kill(node)
    set_clock(cluster, 0 if CONTROL else 7200)
    time.sleep(2)
    send(lambda n: packet(100, n, act=MODIFY * (n == 100)), 200, 1)
    time.sleep(2)
    set_clock(cluster, 0)
    time.sleep(2)
    period = ["--since", stamp(time.time() - 3600), "--until", stamp(time.time())]
    time.sleep(4)
    for node in LEDGERS:
        cluster.start(node)
    wrong = []
    for number in range(40):
        code, said, _ = cluster.cli(token, "export", "web", *period, "--out", cluster.path(f"export-{number}"))
        wrong += [said] * (code == 0 and "INCOMPLETE" not in said and " 0 tampered" in said)
        time.sleep(0.2)
    assert len(read_all(token, "/v1/chains/web/verdicts?verdict=tampered")) == 1
    return bool(wrong), f"{len(wrong)} of 40 exports lack it and have no note: {wrong[:1]}"


main(body, gateways=1)
