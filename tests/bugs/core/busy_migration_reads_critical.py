"""V106: a guest that gets over 8,192 packets while it migrates causes a critical `tampering` incident. No fault is
needed.

The last link is `switched`, and for 3 s it delivers 8,000 packets/s to both instances of the exit, within a
millisecond. Each copy must have `"switched": true`. The control has 500 packets/s.
"""

import os
import time

from harness import CONTROL, Cluster, main, raised, told, two_exits, udp
from testbed.script import paced


def job():
    settings, nodes = two_exits()
    with Cluster(settings, nodes=nodes) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 1000 50 0")
        time.sleep(1)
        for n in paced(500 if CONTROL else 8000, 3):
            frame = udp(20000 + n % 50, os.urandom(20), ident=n)
            for device in range(7):
                cluster.put(f"a{device}", frame)
        time.sleep(2)
        cluster.end_traffic()
        bare = sum(sum(counts) for key, counts in told(cluster.verdicts("a")).items() if "(switched)" not in key)
        return bare > 0, f"{bare} of {n + 1} copies lack the label; incidents: {raised(cluster.incidents())}"


main(job)
