"""Q21: a link may replay a multicast packet any number of times, and no copy gets a finding.

Both functions are routers. A sender's multicast passes every stage once, with no flooding, four times a second. The
last link then gives the exit 50 more copies of each. They must be told. The control does the same with unicast packets.
"""

import os
import time

from harness import Cluster, count, macs, main, routers, told
from testbed.frames import udp
from testbed.script import CONTROL, paced

GROUP = bytes.fromhex("01005e010101 020000000009")


def job():
    settings, path = routers()
    with Cluster(settings) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 500 50 0")
        for n in paced(4, 5):
            packet = udp(5000, os.urandom(20), ident=n,
                         dst=bytes([198, 51, 100, 2] if CONTROL else [239, 1, 1, 1]))[12:]
            frames = [(macs(stage) if CONTROL else GROUP) + packet for stage in (1, 2, 3)]
            cluster.play(*zip(("0 1", "2 3", "4" + " 5" * 51), frames))
        time.sleep(4)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        return count(rows) < 1000, f"{count(rows)} of 1,000 replays were told {told(rows)}"


main(job)
