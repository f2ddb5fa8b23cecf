"""V1301: packets that are steered into a function against its selector read as injected and dropped.

f1 selects TCP. The first link also takes 100 UDP packets through it, and each reaches the exit once. Each must be told
as a `reroute` at f1, and nothing else may be. In the control they go past f1.
"""

import os
import time

from harness import Cluster, chain, main, told
from testbed.frames import udp
from testbed.script import CONTROL, paced


def job():
    with Cluster(chain("a", ['select = ["tcp"]', ""])) as cluster:
        for n in paced(50, 2):
            cluster.play(("0 3 4 5" if CONTROL else "0 1 2 3 4 5", udp(20000, os.urandom(20), ident=n)))
        time.sleep(4)
        found = told(cluster.verdicts("a"))
        return found != ({} if CONTROL else {"reroute at f1": [100, 0]}), f"[packets, sequels]: {found}"


main(job)
