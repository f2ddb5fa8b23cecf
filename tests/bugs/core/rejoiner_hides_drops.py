"""N8092: N4664 stands for an instance that has been listed before. Drops on the link to its stage get no finding.

An idle second instance of a function that may not drop is listed while its witness is paused for 4 s. The link to the
stage drops 15 packets meanwhile. In the control it is that instance's first listing.
"""

import os
import time

from harness import CONTROL, Cluster, chain, count, main, outcomes
from testbed.frames import udp
from testbed.script import paced, thread

A = '{ name = "a", node = "witness-1", enters = ["a1:tx"], leaves = ["a2:tx"] }'
B = '{ name = "b", node = "witness-3", enters = ["a7:tx"], leaves = ["a8:tx"] }'
ONE, BOTH = (chain("a", [f"witnesses = [{listed}]", ""]) for listed in (A, f"{A}, {B}"))


def job():
    with Cluster(ONE, witnesses=3, devices=("a7", "a8")) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 300 50 0")
        for settings in () if CONTROL else (BOTH, ONE):
            cluster.apply(settings)
            time.sleep(4.5)
        cluster.pause("witness-3")
        listing = thread(cluster.apply, BOTH)
        time.sleep(1)
        for n in paced(5, 3):
            cluster.play(("0", udp(20000 + n, os.urandom(20), ident=n)))
        cluster.resume("witness-3")
        listing.join()
        time.sleep(12)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        return count(rows) != 15, f"{count(rows)} of 15 drops were told; {outcomes(rows)}"


main(job)
