"""Q32: a switched link drops half of a service's one-packet connections, and that is only a `minor` incident.

DNS queries go from new ports to one server, 100 a second for 15 s, and are half of the chain's packets. The link drops
every second one. The others pass to the same address and port, so no security group explains it. A chain that loses a
quarter of its packets must have ordinary drops, and a `warning`. With `--tcp` they are SYNs. The
control's link is not `switched`.
"""

import os
import sys
import time

from harness import CONTROL, Cluster, chain, main, raised, told, udp
from testbed.frames import tcp
from testbed.script import paced


def job():
    with Cluster(chain("a", ["" if CONTROL else "switched = true", ""])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 100 5 0")
        for n in paced(100, 15):
            frame = tcp(20000 + n, n * 999, 0, flags=2, to=443,
                        ident=n) if "--tcp" in sys.argv else udp(20000 + n, os.urandom(20), ident=n)
            cluster.play(("0" if n % 2 else "0 1 2 3 4 5", frame))
        time.sleep(4)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        time.sleep(6)
        incidents = raised(cluster.incidents())
        labelled = sum(sum(counts) for key, counts in told(rows).items() if "(switched)" in key)
        return labelled > 0 or "drop (warning)" not in incidents, f"750 drops gave {told(rows)}; incidents: {incidents}"


main(job)
