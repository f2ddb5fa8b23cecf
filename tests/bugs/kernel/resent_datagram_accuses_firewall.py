"""An IPv6 datagram loses a fragment before a quiet chain, and is sent again. The firewall's late error reads `inject`.

With --control the second datagram has other bytes. The firewall waits 12 s for a datagram's rest, to keep this
short, or Linux's 60 s with --stock. Harness: kernel/net.py and routed.py.
"""
# Fixed: N443

import os
import socket
import sys
import time

from net import CONTROL, Job, main, sh
from routed import S6, accused, background, firewall

WAIT = 60 if "--stock" in sys.argv else 12


def send(data):
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as line:
        line.bind(("", 4000))
        line.sendto(data, (S6, 5300))


def serve():
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as line:
        line.bind(("", 5300))
        line.settimeout(15)
        return [len(line.recv(4000)) for _ in range(2)]


def test():
    cluster = firewall("table inet t { chain f { type filter hook forward priority 0; ct state invalid drop; }; }")
    sh(f"sysctl -qw net.netfilter.nf_conntrack_frag6_timeout={WAIT}", "fw")
    server, data = Job("server", serve), os.urandom(2000)
    time.sleep(0.5)
    Job("client", send, b"hello").result()  # It finds the neighbours.
    time.sleep(1)
    hook = "type filter hook egress device eth0 priority 0"
    sh(f"nft 'table netdev loss {{ chain out {{ {hook}; ip6 nexthdr ipv6-frag @nh,336,13 != 0 drop; }}; }}'", "client")
    Job("client", send, data).result()
    sh("nft delete table netdev loss", "client")
    time.sleep(0.5)
    Job("client", send, os.urandom(2000) if CONTROL else data).result()
    assert server.result() == [5, 2000]
    background(WAIT + 3).result()
    assert int(sh("awk '/Icmp6OutTimeExcds/ { print $2 }' /proc/net/snmp6", "fw")) == 1, "no error was sent"
    return accused(cluster)


main(test)
