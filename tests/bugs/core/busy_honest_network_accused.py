"""V105: past 8,192 missing and extra packets, what an honest network does is told as tampering. No fault is needed.

With no flag, a switch floods a multicast stream of 1,000 packets/s to every stage, which the manual calls
`misaddressed`. With `--icmp`, a router on a `routed` link makes 1,000 ICMP errors a second, which it calls
`unchecked_change`. Both last 12 s, and nobody tampers. The control has 20 a second.
"""

import sys
import time

from harness import Cluster, main, raised, router_makes_icmp, routers, switch_floods_multicast, told
from testbed.script import CONTROL, paced

ICMP = "--icmp" in sys.argv


def job():
    settings, path = routers(routed=ICMP)
    with Cluster(settings) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 1000 50 0")
        for n in paced(20 if CONTROL else 1000, 12):
            (router_makes_icmp if ICMP else switch_floods_multicast)(cluster, n)
        time.sleep(2)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        tampered = sum(row["verdict"] == "tampered" for row in rows)
        return tampered > 0, f"{n + 1} honest packets gave {told(rows)}; incidents: {raised(cluster.incidents())}"


main(job)
