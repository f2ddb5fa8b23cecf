"""V110: a unicast packet that a link led round the firewall got no finding, if its address could be a broadcast's.

Both functions are routers (`mac` points), and f1 may drop. It blocks 20 UDP packets from 10.0.0.4 to the host 10.0.0.7,
each in a frame for one host. The link also takes each to f2, and they reach the exit. With `--beside-multicast` f1
passes them and f2, which may not drop, drops them, while a sender also has a multicast stream. Each deed must be told,
and raise an incident. The control sends to 10.0.0.8.
"""

import os
import socket
import sys
import time

from harness import Cluster, findings, macs, main, outcomes, raised, routers, switch_floods_multicast
from testbed.frames import udp
from testbed.script import CONTROL

BESIDE = "--beside-multicast" in sys.argv


def job():
    settings, path = routers()
    with Cluster(settings.replace('name = "f1"', 'name = "f1"\nmay_drop = true')) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 1000 50 0")
        time.sleep(1)
        ends = dict(src=socket.inet_aton("10.0.0.4"), dst=socket.inet_aton("10.0.0.8" if CONTROL else "10.0.0.7"))
        for n in range(20):
            packet = udp(20000 + n, os.urandom(20), ident=n, **ends)[12:]
            if BESIDE:
                switch_floods_multicast(cluster, 2 * n)
                cluster.put("a0", macs(1) + packet)
                switch_floods_multicast(cluster, 2 * n + 1)
                time.sleep(0.004)
                cluster.play(("1", macs(1) + packet), ("2 3", macs(2) + packet))
            else:
                cluster.play(("0 1", macs(1) + packet), ("3", macs(2) + packet), ("4 5", macs(3) + packet))
            time.sleep(0.3)
        time.sleep(4)
        cluster.end_traffic()
        rows, incidents = cluster.verdicts("a"), raised(cluster.incidents())
        found = sum(each["packets"] + each.get("sequels", 0) for each in findings(rows))
        is_raised = any(each.startswith("drop" if BESIDE else "tampering (critical)") for each in incidents)
        return found < 20 or not is_raised, f"{found} of 20 deeds were told; {outcomes(rows)}; incidents: {incidents}"


main(job)
