"""Q16: whatever ICMP a routed link forges gets no finding, also what no router makes.

The link between two functions is `routed`. It forges five each of: an echo request with a payload, an echo reply, a
redirect, a "fragmentation needed" that quotes a packet which was never sent, and an IPv6 router advertisement. They
reach the exit. No packet is lost on that link, and there is no fault. Each must be told. The control does the same on a
link that is not routed.
"""

import os
import socket
import struct
import time

from harness import Cluster, count, icmp, macs, main, routers, told
from testbed.frames import ip, udp
from testbed.script import CONTROL
from testbed.traffic import checksum

ROUTER = bytes([203, 0, 113, 9])


def advertisement(n, stage):
    src, dst = (socket.inet_pton(socket.AF_INET6, each) for each in ("fe80::66", "2001:db8::2"))
    rest = struct.pack("!2BH2I", 64, 0, 1800, n, 0)
    total = checksum(src + dst + struct.pack("!2H", 58, 4 + len(rest)) + bytes([134, 0, 0, 0]) + rest)
    return ip(58, bytes([134, 0]) + total + rest, src=src, dst=dst, ttl=255, macs=macs(stage))


def job():
    settings, path = routers(routed=not CONTROL)
    with Cluster(settings) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q", path)
        cluster.tell("flow 0 500 50 0")
        time.sleep(1)
        for n in range(5):
            quoted, payload = udp(20000 + n, os.urandom(20), ident=n)[14:42], os.urandom(1000)
            messages = [(kind, 0, struct.pack("!2H", kind, n) + payload) for kind in (8, 0)]
            messages += [(5, 1, ROUTER + quoted), (3, 4, struct.pack("!2H", 0, 68) + quoted)]
            for frame in [icmp(*each, src=ROUTER, ident=n) for each in messages] + [advertisement(n, 2)]:
                cluster.play(("3", macs(2) + frame[12:]), ("4 5", macs(3) + frame[12:]))
                time.sleep(0.2)
        time.sleep(4)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        return count(rows) < 25, f"{count(rows)} of 25 forgeries were told {told(rows)}"


main(job)
