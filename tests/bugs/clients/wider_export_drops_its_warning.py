"""On a quiet chain the tagger's clock is two hours slow for 9 s, and a packet is altered then. With --outage the
verifier is down meanwhile.

The export of those seconds, and that of a wider period, must each hold the tampered verdict.
Control: the clock is right. Needs libfaketime.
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
    return not (" 1 tampered" in narrow and " 1 tampered" in wide), f"the exports: {narrow!r}, {wide!r}"


main(body, gateways=1)
