"""A stateless NAT translates the server's "port unreachable", but not what that quotes. It reads `modify`.

With --ttl the NAT itself sends "time exceeded", and quotes what it has translated. That reads `inject`.
With --control the server's port is open, so it sends no error. Harness: kernel/net.py and routed.py.
"""
# Fixed: N382
# Fixed: N382 --ttl

import socket
import sys
import time

from net import CONTROL, Job, main
from routed import S4, accused, background, firewall

PUBLIC = "203.0.113.9"


def ask():
    time.sleep(2)
    line = socket.socket(type=socket.SOCK_DGRAM)
    if "--ttl" in sys.argv and not CONTROL:
        line.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1)
    line.sendto(b"hello", (PUBLIC, 5000 if CONTROL else 5001))


def test():
    cluster = firewall(
        f"table ip t {{ chain p {{ type filter hook prerouting priority -300; ip daddr {PUBLIC} ip daddr set {S4};"
        f" ip saddr {S4} ip saddr set {PUBLIC}; }}; }}"
    )
    Job("client", ask)
    background(5).result()
    return accused(cluster)


main(test)
