"""N8071: on a chain of edition 5, a multicast lets links forge packets for groups, with no finding.

The argument is the last release's program, which founds the cluster. Every node then runs this one, and the upgrade is
not finished. A sender has a multicast four times a second. The last link forges 20 datagrams, for 10.0.0.7 and for
mDNS. With `--drop`, f2, which may not drop, drops 20 TCP packets instead. The control has no multicast.
"""

import os
import socket
import sys
import time

from harness import Cluster, count, macs, main, outcomes, raised, routers, switch_floods_multicast, told
from testbed.frames import tcp, udp
from testbed.script import CONTROL, PROGRAM, paced


class Upgraded(Cluster):
    def restart(self):
        self.program = PROGRAM
        for node in self.names:
            if node.startswith(("tagger", "witness", "exit")):
                self.reload(node)
            else:
                self.kill(node)
                self.start(node)
        time.sleep(8)


def job():
    settings, path = routers()
    cluster = Upgraded(settings)
    cluster.program = os.path.abspath(sys.argv[1])
    with cluster:
        cluster.restart()
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 500 50 0")
        time.sleep(1)
        for n in paced(4, 5):
            if not CONTROL:
                switch_floods_multicast(cluster, n)
            if "--drop" in sys.argv:
                packet = tcp(20000 + n, n, 1, os.urandom(20), ident=n)[12:]
                cluster.play(("0 1", macs(1) + packet), ("2 3", macs(2) + packet))
            else:
                ends = dict(src=socket.inet_aton("10.0.0.4"), dst=socket.inet_aton(("10.0.0.7", "224.0.0.251")[n % 2]))
                cluster.put("a5", udp(20000 + n, os.urandom(20), ident=n, macs=macs(3), **ends))
        time.sleep(6)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        seen = f"{told(rows)}; {outcomes(rows)}; incidents: {raised(cluster.incidents())}"
        return count(rows) < 20, f"{count(rows)} of 20 deeds were told {seen}"


main(job)
