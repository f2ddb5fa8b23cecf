"""N8090: a guest that stops loses the label `switched`, if a neighbour goes on using the same outside service.

A server at port 443 sends to two guests, on one connection each. After 4 s one guest stops for good, and the switch
loses all that is sent to it for 12 s. The manual gives those drops the label, but for the block in which it stops.
In the control the two guests use different servers.
"""

import os
import time

from harness import CONTROL, Cluster, chain, main, raised, told
from testbed.frames import tcp
from testbed.script import paced


def job():
    with Cluster(chain("a", ["", ""], more="exit_switched = true")) as cluster:
        for n in paced(100, 16):
            guest = n % 2
            ends = dict(src=bytes([198, 51, 100, 7 + guest * CONTROL]), dst=bytes([192, 0, 2, 10 + guest]))
            frame = tcp(443, n * 20, 1, os.urandom(20), to=40000 + guest, ident=n, **ends)
            cluster.play(("0 1 2 3 4" if guest and n > 400 else "0 1 2 3 4 5", frame))
        time.sleep(4)
        rows = cluster.verdicts("a")
        time.sleep(6)
        bare = sum(sum(counts) for key, counts in told(rows).items() if "(switched)" not in key)
        return bare > 150, f"600 drops gave {told(rows)}; incidents: {raised(cluster.incidents())}"


main(job)
