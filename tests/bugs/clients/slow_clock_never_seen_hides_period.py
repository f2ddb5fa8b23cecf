"""A new chain's tagger has a clock two hours slow, which is put right before any tick of the ledger has seen it.

The verifier is down meanwhile. The list's dates only go forward, so `since=5m` leaves out all those blocks, with an
altered packet, and says "current". Control: the verifier is up. Needs libfaketime.
"""
# Fixed: N943

import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, get, main, packet, read_all, send, wait_for

VERDICTS = "/v1/chains/web/verdicts"


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], -7200)
    token = cluster.add_tenant("a")
    if not CONTROL:
        cluster.kill("verifier-1")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    send(lambda n: packet(100, n, act=MODIFY * (n == 600)), 300, 5)
    time.sleep(2.5)
    set_clock(cluster, 0)
    time.sleep(2)
    if not CONTROL:
        cluster.start("verifier-1")
    wait_for(lambda: not get(token, VERDICTS)["freshness"]["behind"], 30, "a current answer")
    time.sleep(6)
    assert len(read_all(token, VERDICTS + "?verdict=tampered")) == 1
    saved, given = len(read_all(token, VERDICTS)), len(read_all(token, VERDICTS + "?since=5m"))
    told = len(read_all(token, "/v1/incidents?type=tampering&since=5m", "incidents"))
    return (given, told) != (saved, 1), f"since=5m gives {given} of {saved} verdicts, and {told} of 1 incidents"


main(body)
