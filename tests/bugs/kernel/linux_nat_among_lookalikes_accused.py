"""Stock Linux masquerades, keeping ports, but gives one service's connections ports from a range. Bursts of new ones
send the same greeting, and then a datagram of their own. A shaper queues each burst for some milliseconds.
Nobody tampers, so there may be no finding.

With --control the range has none of the ports that the connections have inside.
"""

import os
import socket
import time

from net import CONTROL, Job, main, sh, sink
from routed import S4, accused, background, firewall

BURSTS, BURST = 12, 60
RANGE = "30000-31023" if CONTROL else "20000-21023"
RULES = f"oifname eb udp dport 6000 masquerade to :{RANGE} random; oifname eb masquerade;"


def bursts():
    time.sleep(1)
    for burst in range(BURSTS):
        lines = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(BURST)]
        for port, line in enumerate(lines, 20000 + burst * BURST):
            line.setsockopt(socket.IPPROTO_IP, 10, 2)  # IP_PMTUDISC_DO, with which the IP id is 0.
            line.bind(("", port))
        for line in lines:
            line.sendto(bytes([burst]) * 4, (S4, 6000))
        time.sleep(0.3)
        for line in lines:
            line.sendto(os.urandom(12), (S4, 6000))
        time.sleep(0.2)


def test():
    cluster = firewall("table ip nat { chain post { type nat hook postrouting priority 100; " + RULES + " }; }")
    sh("tc qdisc add dev eb root tbf rate 2mbit burst 200 limit 100000", "fw")
    got = [job.result() for job in (Job("server", sink, 6000), Job("client", bursts), background(9))][0]
    assert len(got) == 2 * BURSTS * BURST, len(got)
    return accused(cluster)


main(test)
