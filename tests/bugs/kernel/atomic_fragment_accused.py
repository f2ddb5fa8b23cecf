"""Conntrack takes the fragment header off an IPv6 packet that is whole. That reads as tampering.

With --control the packet has no such header. Harness: kernel/net.py and routed.py.
"""
# Fixed: N383

import socket
import struct
import time

from net import CONTROL, Job, main
from routed import C6, MASQUERADE, S6, accused, background, firewall


def send():
    time.sleep(2)
    hosts = b"".join(socket.inet_pton(socket.AF_INET6, host) for host in (C6, S6))
    udp = struct.pack("!HHHH", 4000, 5300, 14, 0) + b"hello!"
    checksum = 0xFFFF - (sum(struct.unpack("!23H", hosts + udp)) + 17 + len(udp)) % 0xFFFF
    body = (b"" if CONTROL else struct.pack("!BBHI", 17, 0, 0, 7)) + udp[:6] + struct.pack("!H", checksum) + udp[8:]
    header = struct.pack("!IHBB", 6 << 28, len(body), 17 if CONTROL else 44, 64) + hosts
    socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW).sendto(header + body, (S6, 0))


def serve():
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as line:
        line.bind(("", 5300))
        line.settimeout(10)
        return line.recv(100)


def test():
    cluster = firewall(MASQUERADE)
    server = Job("server", serve)
    Job("client", send)
    background(5).result()
    assert server.result() == b"hello!"
    return accused(cluster)


main(test)
