"""Somebody sends a stock Linux firewall IPv4 packets that have the record-route option twice.

Linux fills in the first, drops the packet and answers "parameter problem". Nobody tampered, so there must be no
finding. With --long-ipv6 it rejects IPv6 packets whose extension headers are longer than its quote instead. With
--control each has one such option, or a short header, and is rejected.
"""

# Fixed: N609
# Fixed: N610 --long-ipv6

import socket
import struct
import sys
import time

from net import CONTROL, Job, checksum, main
from routed import C4, C6, S4, S6, accused, background, firewall


def ask():
    time.sleep(2)
    if "--long-ipv6" in sys.argv:
        ear = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
        line, host = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW), S6
        options = (bytes([0x1E, 238]) + b"x" * 238) * (1 if CONTROL else 5) + bytes([0x1E, 4, 0, 0, 0, 0])
        hosts = socket.inet_pton(socket.AF_INET6, C6) + socket.inet_pton(socket.AF_INET6, S6)
        udp = struct.pack("!3H", 4000, 5300, 8)
        udp += struct.pack("!H", checksum(hosts + struct.pack("!2H", 17, 8) + udp) ^ 0xFFFF)
        body = bytes([17, len(options) // 8]) + options + udp
        packet = struct.pack("!IHBB", 6 << 28, len(body), 60, 64) + hosts + body
    else:
        ear = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        line, host = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), S4
        route = bytes([7, 7, 4, 0, 0, 0, 0, 1])
        packet = bytes([0x49, 0, 0, 0, 0, 0, 0, 0, 64, 17, 0, 0]) + socket.inet_aton(C4) + socket.inet_aton(S4)
        packet += route + (b"\1" * 8 if CONTROL else route) + bytes.fromhex("0fa0 14b4 000f 0000") + b"blocked"
    ear.settimeout(3)
    for _ in range(3):
        line.sendto(packet, (host, 0))
        while ear.recv(2000)[0] >= 128:  # Neighbour discovery.
            pass
        time.sleep(0.5)


def test():
    cluster = firewall("table inet t { chain f { type filter hook forward priority 0; udp dport 5300 reject; }; }")
    for job in [Job("client", ask), background(5)]:
        job.result()
    return accused(cluster)


main(test)
