"""Q19: for some 35 s after `may_drop` ends together with a new path, whatever that function forges gets no finding.

The function f1 may drop, and blocks a quarter of 2,000 packets/s. Then one `chain apply` takes `may_drop` away and
gives the chain a `select`. From 5 s later, f1 forges two packets a second for 25 s, in connections that it has never
seen. chains.md excuses 3 s for a function that may not drop. Each must be told. In the control f1 has the same
permission and blocks nothing.
"""

import os
import time

from harness import CONTROL, Cluster, chain, count, main, outcomes, paced, raised, show, udp


def job():
    with Cluster(chain("a", ["may_drop = true", ""])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("path 1 2 7777 a0 a0q a1 a2,block=1 a3 a4 a5")
        cluster.tell("flow 0 1500 50 0")
        cluster.until(62)  # Until 66 s after a chain begins, the control has a doubt too.
        cluster.tell("flow 1", 0 if CONTROL else 500, "50 0")
        cluster.until(67)
        cluster.tell("flow 1 0 50 0")
        cluster.until(69)
        assert cluster.apply(chain("a", ["", ""], more='select = ["not vrrp"]')).returncode == 0
        time.sleep(5)
        for n in paced(2, 25):
            cluster.play(("2 3 4 5", udp(20000 + n, os.urandom(20), ident=n)))
        time.sleep(4)
        cluster.end_traffic()
        show(rows := cluster.verdicts("a"))
        return count(rows) < 50, (f"{count(rows)} of 50 forgeries were told; verdicts: {outcomes(rows)}; incidents: "
                                  f"{raised(cluster.incidents())}")


main(job)
