"""Q21, second half: frames that a chain leaves out buy a function with `reject` an excuse for forged resets.

The chain selects TCP. Its witness is paused for 1 s, in which 12,000 large UDP frames pass, which are not the chain's.
From 5 s later the function forges 40 resets in connections that it has never seen. They must be told. The control has
the same pause, and no UDP.
"""

import os
import time

from harness import Cluster, chain, count, main
from testbed.frames import tcp, udp
from testbed.script import CONTROL, paced, thread


def job():
    with Cluster(chain("a", ['allow = ["reject"]', ""], more='select = ["tcp"]')) as cluster:
        segments = (tcp(1000, 20 * n, 1, os.urandom(20), ident=n) for n in paced(100, 20))
        honest = thread(lambda: [cluster.play(("0 1 2 3 4 5", each)) for each in segments])
        cluster.until(2)
        cluster.pause("witness-1")
        frame = udp(5000, bytes(1400))
        for _ in paced(12000, 1):
            CONTROL or cluster.put("a1", frame)
        cluster.resume("witness-1")
        time.sleep(5)
        for n in paced(4, 10):
            cluster.play(("2 3 4 5", tcp(20000 + n, 999 * n, 0, flags=4, ident=n)))
        honest.join()
        time.sleep(4)
        rows = cluster.verdicts("a")
        return count(rows) < 40, f"{count(rows)} of 40 forged resets were told"


main(job)
