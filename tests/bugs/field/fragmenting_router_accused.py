"""N8200: a packet that a routed link's router must cut into fragments raises a critical incident.

The link to the exit has an MTU of 1,400. The client sends five datagrams of 1,500 bytes that may be fragmented, and all
arrive. There must be no critical incident. In the control they fit.
"""

# Open: N8200

import os
import socket
import time

from harness import SERVER, add_routed_link, beside_traffic, cluster, main, network, observe, sh, sink
from testbed.script import CONTROL

IP_MTU_DISCOVER, NEVER = 10, 0


def send():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, NEVER)
    for _ in range(5):
        time.sleep(0.4)
        line.sendto(os.urandom(1300 if CONTROL else 1472), (SERVER, 5001))


def check():
    network("router")
    points = add_routed_link()
    sh("ip link set dev b mtu 1400", "rt")
    cluster(points, chain='max_delay = "20ms"\nexit_routed = true')
    got, _ = beside_traffic(("server", sink, 5001), ("client", send), seconds=3)
    assert len(got) == 5, f"{len(got)} of 5 arrived"
    seen = observe()
    return seen.is_critical, f"expected no critical incident; {seen}"


main(check)
