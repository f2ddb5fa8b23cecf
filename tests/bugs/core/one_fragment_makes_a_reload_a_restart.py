"""Q13: one IP fragment at one tenant's VXLAN point turned a reload into a restart for every chain at that tap.

Tenant t's chain has only plain points. Its last link drops 20 packets a second while the exit is reloaded four times.
Tenant u's chain has a VXLAN point at the same exit, and that interface passes one stray fragment each half second.
Every drop of t must be told, and both logs go on. The control sends the same datagrams unfragmented.
"""

import os
import time

from harness import Cluster, chain, count, main, outcomes
from testbed.frames import ip, udp
from testbed.script import CONTROL, paced, thread


def job():
    tunnel = ":4789 from 192.0.2.1 to 198.51.100.2 mac 02:00:00:00:00:02"
    chains = chain("a", ["", ""]) + chain("b", ["", ""], vni=101, tenant="u", exit_words=tunnel)
    with Cluster(chains, tenants=("t", "u")) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        reloads = thread(lambda: [(cluster.until(2 + 6 * n), cluster.reload("exit")) for n in range(4)])
        for n in paced(20, 24):
            if n % 10 == 0:
                whole = udp(5353, os.urandom(1992), ident=n + 1)
                cluster.put("b5", whole if CONTROL else ip(17, whole[1034:], ident=n + 1, fragment=125))
            cluster.play(("0 1 2 3 4", udp(20000 + n, os.urandom(20), ident=n)))
        reloads.join()
        time.sleep(4)
        cluster.end_traffic()
        rows, kept = cluster.verdicts("a"), cluster.log("exit").count("goes on with the logs of 2 ")
        seen = f"{count(rows)} of 480 drops were told; {kept} of 4 reloads kept both logs; {outcomes(rows)}"
        return count(rows) < 480 or kept < 4, seen


main(job)
