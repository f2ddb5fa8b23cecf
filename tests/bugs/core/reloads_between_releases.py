"""Every tap is reloaded from the last release's program to this one, back, and forth again, under three kinds of deed.

The argument is that program, which also sets the cluster up. Every reload must keep its log, and every deed be told.
"""

import os
import sys
import time

from harness import Cluster, chain, count, main, outcomes
from testbed.frames import udp
from testbed.script import PROGRAM, paced, thread

OLD = os.path.abspath(sys.argv[1])
TAPS = ("tagger", "witness-1", "witness-2", "exit")


def reload_all(cluster):
    for cluster.program in (PROGRAM, OLD, PROGRAM):
        for tap in TAPS:
            time.sleep(1)
            cluster.reload(tap)


def job():
    cluster = Cluster(chain("a", ['allow = ["nat"]', "may_drop = true"]))
    cluster.program = OLD
    with cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2,nat a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        reloads, deeds = thread(reload_all, cluster), 0
        for n in paced(20, 120):
            if not reloads.is_alive():
                break
            cluster.play((("0", "0 1 2", "0 1 2 3 4")[n % 3], udp(20000 + n, os.urandom(20), ident=n)))
            deeds += 1
        time.sleep(4)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        kept = {tap: cluster.log(tap).count("goes on with the logs of 1 ") for tap in TAPS}
        is_right = count(rows) == deeds and set(kept.values()) == {3}
        return not is_right, f"{count(rows)} of {deeds} deeds were told; logs kept of 3: {kept}; {outcomes(rows)}"


main(job)
