"""Two functions may drop. f1 lets nothing through for 3 s. Then it passes everything, and f2 lets nothing through for
8 s. The one `blackout` says that f1 let nothing through all that time, and none names f2.

With `--scan` f1 is never dead: it only blocks a scan of the idle chain, as it should, just before the tenant's traffic
meets the dead f2. With `--control` f1 gets no packets in those 3 s.
"""


import os
import sys

from harness import Cluster, chain, main
from testbed.frames import udp
from testbed.script import CONTROL, paced

RATE = 100
SCAN = "--scan" in sys.argv


def job():
    with Cluster(chain("a", ["may_drop = true"] * 2)) as cluster:
        for n in paced(RATE, 14):
            own = udp(4000, os.urandom(20), ident=n)
            if n < 3 * RATE:
                cluster.play(("0 1 2 3 4 5", own))
            elif n >= 6 * RATE:
                cluster.play(("0 1 2 3", own))
            elif not CONTROL:
                cluster.play(("0 1", udp(5000, os.urandom(20), to=1000 + n, ident=n) if SCAN else own))
        rows, incidents = cluster.verdicts("a"), cluster.incidents("--type", "blackout")
    assert sum(row.get("where") == "f2" for row in rows if row.get("reason") == "function_silent") > 3, rows
    is_named = any(each["where"] == "f2" for each in incidents)
    return not is_named, f"blackouts: {[each['summary'] for each in incidents]}"


main(job)
