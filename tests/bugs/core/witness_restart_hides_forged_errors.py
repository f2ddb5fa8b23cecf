"""N8077: half a second's restart of any witness hides 7 s of the ICMP errors that another link forges.

The last link, whose taps both stay up, forges ten "fragmentation needed" a second for 16 s, and loses nothing. After
6 s the first function's witness is killed, and started 0.5 s later. Each must be told. The control has no fault.
"""

import os
import struct
import time

from harness import Cluster, chain, count, icmp, main, outcomes, told
from testbed.frames import udp
from testbed.script import CONTROL, paced


def job():
    with Cluster(chain("a", ["", ""]).replace('["a0:tx"]', '["a0:tx", "a9:tx"]')) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 2000 100 0")
        time.sleep(7)
        for n in paced(10, 16):
            if n in (60, 65) and not CONTROL:
                (cluster.kill if n == 60 else cluster.start)("witness-1")
            quoted, src = udp(20000 + n, os.urandom(20), ident=n)[14:42], bytes([203, 0, 113, n])
            cluster.put("a5", icmp(3, 4, struct.pack("!2H", 0, 68) + quoted, src=src, dst=quoted[12:16], ident=n))
        time.sleep(10)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        return count(rows) < 160, f"{count(rows)} of 160 were told {told(rows)}; {outcomes(rows)}"


main(job)
