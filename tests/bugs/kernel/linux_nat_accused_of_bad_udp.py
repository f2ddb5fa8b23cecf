"""Linux's own NAT translates a live UDP connection. Its sender makes three datagrams with a wrong checksum.

Conntrack finds those invalid, so they pass byte for byte as they came, as invalid TCP segments do. Nobody tampered, so
there must be no finding. With --control their checksums are right.
"""
# Fixed: N401

import socket
import struct
import time

from net import CLIENT, CLIENT_MAC, CONTROL, SERVER, SERVER_MAC
from net import Cluster, Job, chain, checksum, findings, main, network, sh, sink, tally, trickle

COUNT, SPOILT = 200, (100, 120, 140)


def call():
    line = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    for n in range(COUNT):
        head, data = struct.pack("!3H", 6000, 5001, 28), b"voice %14d" % n
        pseudo = socket.inet_aton(CLIENT) + socket.inet_aton(SERVER) + struct.pack("!2H", 17, 28)
        field = checksum(pseudo + head + data) ^ 0xFFFF ^ (n in SPOILT and not CONTROL)
        line.sendto(head + struct.pack("!H", field or 0xFFFF) + data, (SERVER, 0))
        time.sleep(0.02)


def test():
    network()
    sh(
        f"""ip link delete both; sysctl -qw net.ipv4.ip_forward=1
        ip link set dev ea address 02:00:00:00:00:03; ip address add 192.0.2.3/32 dev ea
        ip address add 192.0.2.4/32 dev eb
        ip route add {CLIENT} dev ea; ip neighbour add {CLIENT} lladdr {CLIENT_MAC} dev ea
        ip route add {SERVER} dev eb; ip neighbour add {SERVER} lladdr {SERVER_MAC} dev eb
        nft 'add table nat; add chain nat out {{ type nat hook postrouting priority 100; }}'
        nft add rule nat out oif eb masquerade""",
        "fw",
    )
    sh(f"ethtool -K eth0 tx off; ip neighbour replace {SERVER} lladdr 02:00:00:00:00:03 dev eth0", "client")
    cluster = Cluster(chain(function='allow = ["nat"]'))
    _, server = Job("server", sink), Job("server", sink, 5001)
    sh("until ss -Huln | grep -q :5001; do sleep 0.05; done", "server")
    Job("client", call)
    Job("client", trickle, 5).result()
    got, verdicts = server.result(), cluster.verdicts()
    assert len(got) == COUNT - len(SPOILT) * (not CONTROL), len(got)
    return bool(findings(verdicts)), f"verdicts {tally(verdicts)}; findings {findings(verdicts)}"


main(test)
