"""N2180. A merged frame of under 1,500 bytes, from a sender whose SYN was not seen, is lost at a later link.

The chain is inline. Its frames come by loopback, and only the link after its exit has an MTU of 1,500.
With --control that link is wide from the start.
"""

# Fixed: N2180

import socket
import struct
import time

from net import CONTROL, Cluster, SERVER, SERVER_MAC, main, namespaces, sh, start_sink, tcp_frame, wire
from testbed.script import wait_for
from testbed.traffic import fold, vxlan

TAGGER = ("127.0.0.1", 7100)
HEADERS = 62  # VXLAN, Ethernet, IP and TCP.


def passed(data):
    """Sends one frame whose checksum is left to a card, and returns the sizes of the data that arrive."""
    frame = bytearray(tcp_frame(9, time.monotonic_ns(), bytes(data), 1))
    frame[50:52] = struct.pack("!H", fold(frame[26:34] + struct.pack("!HH", 6, 20 + data)))
    receiver = start_sink(4789, silence=2)
    socket.socket(type=socket.SOCK_DGRAM).sendto(vxlan(100) + frame, TAGGER)
    return [len(datagram) - HEADERS for datagram in receiver.result()]


def set_mtu(mtu):
    sh(f"ip link set dev out mtu {mtu}; ip -n server link set dev eth0 mtu {mtu}")


def test():
    namespaces("server")
    wire("out", "server", "eth0", mac=SERVER_MAC)
    sh(f"ip neighbour add {SERVER} lladdr {SERVER_MAC} dev out")
    sh(f"ip address add 192.0.2.3/24 dev out; ip -n server address add {SERVER}/24 dev eth0")
    for space in (None, "server"):  # The exit sends from its loopback address.
        sh("sysctl -qw net.ipv4.conf.all.{route_localnet,accept_local}=1 net.ipv4.conf.all.rp_filter=0", space)
    set_mtu(1550 if CONTROL else 1500)
    chain = '[[chain]]\ntenant = "acme"\nname = "web"\nvni = 100\ntagger = "tagger"\nexit = "exit"\n'
    cluster = Cluster(f'{chain}egress = "{SERVER}:4789"\n', wait=False)
    wait_for(cluster.healthy, 25, "the cluster's start")
    time.sleep(3)
    got = {"first": passed(1448), "fits": passed(1410)}
    cluster.kill("tagger")
    cluster.start("tagger")
    time.sleep(5)
    got["restarted"] = passed(1448)
    set_mtu(1550)
    passed(100)  # A tap looks at its links while they carry something.
    got["widened"] = passed(1448)
    cut = [1448] if CONTROL else [1240, 208]
    expected = {"first": cut, "fits": [1410], "restarted": cut, "widened": [1448]}
    return got != expected, f"expected {expected}; got {got}"


main(test)
