"""N3380: a reload of a witness that had been taken out of a chain lost its unread log.

The tagger is paused from 1 to 19 s, so the chain's verdicts wait. One of a function's two instances drops 20 packets
from 2 to 4 s, and is taken away at 8 s. Its witness is reloaded at 14 s. Every drop must be told. The control has no
reload.
"""

import os
import time

from harness import Cluster, chain, count, main, outcomes
from testbed.frames import udp
from testbed.script import CONTROL, paced, thread

STAYS = '{ name = "a", node = "witness-1", enters = ["a1:tx"], leaves = ["a2:tx"] }'
GOES = '{ name = "b", node = "witness-2", enters = ["a6:tx"], leaves = ["a7:tx"] }'


def job():
    with Cluster(chain("a", [f"witnesses = [{STAYS}, {GOES}]"])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3")
        cluster.tell("flow 0 200 50 0")
        cluster.until(1)
        cluster.pause("tagger")
        cluster.until(2)
        for n in paced(10, 2):
            cluster.play(("0 6", udp(20000 + n, os.urandom(20), ident=n)))
        cluster.until(8)
        changing = thread(cluster.apply, chain("a", [f"witnesses = [{STAYS}]"]))
        cluster.until(14)
        if not CONTROL:
            cluster.reload("witness-2")
        cluster.until(19)
        cluster.resume("tagger")
        changing.join()
        time.sleep(4)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        return count(rows) != 20, f"{count(rows)} of 20 drops were told; {outcomes(rows)}"


main(job)
