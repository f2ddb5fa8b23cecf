"""V107: if a witness restarts just after a router on its `routed` link has made ICMP errors, those are told as
injected.

The router makes 20 errors a second, which the manual calls `unchecked_change`. The witness below it is killed and
started again every 4.3 s, 12 times. Nobody tampers. The control has no restarts.
"""

import time

from harness import Cluster, main, raised, router_makes_icmp, routers, told
from testbed.script import CONTROL, paced, thread


def job():
    settings, path = routers(routed=True)
    with Cluster(settings) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 1000 50 0")

        def restart():
            for n in range(0 if CONTROL else 12):
                cluster.until(2 + 4.3 * n)
                cluster.kill("witness-2")
                cluster.start("witness-2")

        restarts = thread(restart)
        for n in paced(20, 51):
            router_makes_icmp(cluster, n)
        restarts.join()
        time.sleep(3)
        cluster.end_traffic()
        found = told(cluster.verdicts("a"))
        return bool(found), f"{n + 1} honest errors gave {found}; incidents: {raised(cluster.incidents())}"


main(job)
