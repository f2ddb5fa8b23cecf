"""On a quiet chain the tagger's clock is two hours slow for 9 s, and a packet is altered then. With --outage the
verifier is down meanwhile.

The export of those seconds is INCOMPLETE, and the manual says to export a wider period. That one must hold the
tampered verdict, or be INCOMPLETE too. Control: the clock is right. Needs libfaketime.
"""
# Fixed: N1035

import sys
import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, main, packet, read_all, send, stamp

OUTAGE = "--outage" in sys.argv


def body(cluster):
    def export(name, since, until):
        words = ["--since", stamp(since), "--until", stamp(until), "--out", cluster.path(name)]
        code, said, err = cluster.cli(token, "export", "web", *words)
        assert code == 0, err
        return said

    restart_on_clock(cluster, ["tagger-1"], 0)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    if OUTAGE:
        cluster.kill("verifier-1")
    set_clock(cluster, 0 if CONTROL else -7200)
    time.sleep(2)
    began = time.time()
    send(lambda n: packet(100, n, act=MODIFY * (n == 600)), 300, 5)
    time.sleep(2)
    set_clock(cluster, 0)
    time.sleep(2)
    if OUTAGE:
        cluster.start("verifier-1")
    send(lambda n: packet(100, 2000 + n), 100, 24)
    assert len(read_all(token, "/v1/chains/web/verdicts?verdict=tampered")) == 1
    narrow, wide = export("narrow", began, began + 5), export("wide", began - 3600, time.time() - 5)
    assert CONTROL or "INCOMPLETE" in narrow, narrow
    return "INCOMPLETE" not in wide and " 0 tampered" in wide, f"the wider export: {wide!r}"


main(body, gateways=1)
