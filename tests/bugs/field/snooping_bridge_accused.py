"""V910. The first link is a Linux bridge that snoops, as it does by default, and its network has a querier. A tenant
sends SSDP, to which nobody listens.

The bridge rightly forwards none, and each is its `drop`. Right: no finding against a link alone. Control: the server
has joined the group.
"""

import socket
import time

from harness import BRIDGED, SERVER, beside_traffic, cluster, main, network, noise, observe, sh
from testbed.script import CONTROL

GROUP = "239.255.255.250"


def listen():
    line = socket.socket(type=socket.SOCK_DGRAM)
    if CONTROL:
        line.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(GROUP) + socket.inet_aton(SERVER))
    time.sleep(6)


def announce():
    line = socket.socket(type=socket.SOCK_DGRAM)
    time.sleep(1.5)
    for serial in range(10):
        time.sleep(0.3)
        line.sendto(noise(serial, 90), (GROUP, 1900))


def check():
    network("bridge")
    sh("ip link set dev link1 type bridge mcast_snooping 1 mcast_query_response_interval 100")
    sh("ip link set dev link1 type bridge mcast_querier 1")
    cluster(BRIDGED)
    beside_traffic(("server", listen), ("client", announce))
    seen = observe()
    return seen.without_sender(), f"expected no finding that leaves out the sender; {seen}"


main(check)
