"""N8072: each ARP frame that a link keeps, which is no finding, lets it forge an ICMP error, which is then none either.

No link is routed or switched. The last link keeps 20 ARP requests, and forges 20 "fragmentation needed" about VXLAN
packets that nobody sent. Each must be told. In the control it passes the ARP.
"""

import os
import struct
import time

from harness import Cluster, chain, count, icmp, main, outcomes, raised, told
from testbed.frames import MACS, udp
from testbed.script import CONTROL, paced


def job():
    with Cluster(chain("a", ["", ""]).replace('["a0:tx"]', '["a0:tx", "a9:tx"]')) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        time.sleep(6)
        for n in paced(5, 4):
            arp = b"\xff" * 6 + MACS[6:] + bytes.fromhex("0806 0001 0800 0604 0001") + MACS[6:]
            arp += bytes([192, 0, 2, 1]) + bytes(6) + bytes([192, 0, 2, 10 + n])
            cluster.play(("0 1 2 3 4" + " 5" * CONTROL, arp))
            quoted = udp(20000 + n, os.urandom(20), to=4789, ident=n)[14:42]
            rest = struct.pack("!2H", 0, 68) + quoted + os.urandom(1000)
            cluster.put("a5", icmp(3, 4, rest, src=bytes([203, 0, 113, 9]), dst=quoted[12:16], ident=n))
        time.sleep(9)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        seen = f"{told(rows)}; {outcomes(rows)}; incidents: {raised(cluster.incidents())}"
        return count(rows) < 20, f"{count(rows)} of 20 forgeries were told {seen}"


main(job)
