"""V905. A host reaches its neighbour by their NAT's outer address. On a chain with `back` points the honest NAT gets a
critical finding for each packet.

Such a packet leaves the function by the arm at which it came. The points are those of networks.md, "The way back", and
the function has `nat`. Right: no finding. Control: the same traffic, on a chain that lists the same points without
`back`.
"""

# Open: V905
# Shows: by timing
import socket
import time

from harness import FAR, ROUTED, WITH_BACK, beside_traffic, cluster, main, network, noise, observe, sh
from testbed.script import CONTROL


def echo():
    line, count = socket.socket(type=socket.SOCK_DGRAM), 0
    line.bind(("192.0.2.2", 5001))
    line.settimeout(3)
    for count in range(1, 31):
        data, sender = line.recvfrom(2048)
        line.sendto(b"re " + data, sender)
    return count


def ask():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.settimeout(2)
    line.connect((FAR, 5001))
    for serial in range(30):
        time.sleep(0.1)
        line.send(noise(serial, 40))
        assert line.recv(2048) == b"re " + noise(serial, 40)


def check():
    network("router")
    sh("ip address add 192.0.2.2/24 dev eth0", "client")
    sh(f"""nft 'add table ip n; add chain ip n in {{ type nat hook prerouting priority -100; }}
        add chain ip n out {{ type nat hook postrouting priority 100; }}
        add rule ip n in ip daddr {FAR} udp dport 5001 dnat to 192.0.2.2
        add rule ip n out ip saddr 192.0.2.0/24 masquerade'
        sysctl -qw net.ipv4.conf.{{all,ea}}.send_redirects=0""", "fw")
    cluster(ROUTED if CONTROL else WITH_BACK, 'allow = ["nat"]')
    beside_traffic(("client", echo), ("client", ask))
    seen = observe()
    return seen.findings, f"all 30 questions were answered, so expected no finding; {seen}"


main(check)
