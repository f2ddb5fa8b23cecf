"""V906. The link to the exit is a bridged VXLAN tunnel. A tenant sends one full-sized packet, and Linux's tunnel
answers "fragmentation needed".

That is how path MTU discovery works there. The error is a critical `inject`, on an honest link. The packet's own `drop`
is right. Right: no finding but that drop. Control: the packet fits the tunnel.
"""

import socket
import time

from harness import ROUTED, SERVER, add_namespace, beside_traffic, cluster, main, network, noise, observe, sh, sink
from testbed.script import CONTROL


def probe():
    time.sleep(1)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_IP, 10, 1)  # IP_PMTUDISC_WANT, the default.
    line.connect((SERVER, 5001))
    line.send(noise(0, 1400 if CONTROL else 1472))
    time.sleep(1)
    return line.getsockopt(socket.SOL_IP, 14)  # IP_MTU


def check():
    network("router")
    add_namespace("far")
    tunnel = "ip link add name vx up mtu 1500 master {} type vxlan id 5"
    tunnel += " dstport 4789 local 203.0.113.{} remote 203.0.113.{} df set"
    sh(f"""ip link add name link3 up type bridge mcast_snooping 0; ip link set dev out master link3
        {tunnel.format("link2", 1, 2)}
        ip link add name under up type veth peer name a netns far; ip address add 203.0.113.1/24 dev under
        ip link add name on up master link3 type veth peer name b netns far""")
    sh(f"""ip link add name br up type bridge mcast_snooping 0; {tunnel.format("br", 2, 1)}
        ip link set dev a up; ip address add 203.0.113.2/24 dev a; ip link set dev b up master br""", "far")
    sh(f"ping -c 1 -W 3 {SERVER}", "client")
    cluster(ROUTED)
    _, mtu = beside_traffic(("server", sink, 5001), ("client", probe))
    assert mtu == (1500 if CONTROL else 1450), f"the client's path MTU is {mtu}"
    seen = observe()
    return any(not each.startswith("drop") for each in seen.findings), f"expected at most a drop; {seen}"


main(check)
