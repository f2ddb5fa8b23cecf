"""A function with `normalize` puts a fragment header, with four bytes of its own, on a whole IPv6 packet. It is clean.

With --control it puts on a destination options header of the same size. Harness: kernel/net.py and routed.py.
"""
# Fixed: N444

import socket
import struct
import time

from net import CONTROL, Job, findings, main
from routed import S6, accused, background, firewall, outwait_old_packets


def alter():
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x86DD)) as tap:
        tap.settimeout(10)
        while b"hello!" not in (packet := tap.recv(2000)):
            pass
    hosts, udp = packet[8:40], packet[40:46] + bytes(2) + packet[48:]
    checksum = 0xFFFF - (sum(struct.unpack("!23H", hosts + udp)) + 17 + len(udp)) % 0xFFFF
    kind, added = (60, b"\x11\0\x1e\4mine") if CONTROL else (44, b"\x11\0\0\0mine")
    header = packet[:4] + struct.pack("!HBB", len(udp) + 8, kind, 63) + hosts + added
    line = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_RAW)
    line.sendto(header + udp[:6] + struct.pack("!H", checksum) + udp[8:], (S6, 0))


def send():
    time.sleep(2)
    socket.socket(socket.AF_INET6, socket.SOCK_DGRAM).sendto(b"hello!", (S6, 5300))


def serve():
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as line:
        line.bind(("", 5300))
        line.settimeout(10)
        return line.recv(100)


def test():
    cluster = firewall("table inet t { chain f { type filter hook forward priority 0; udp dport 5300 drop; }; }")
    outwait_old_packets()
    server = Job("server", serve)
    for job in [Job("fw", alter), Job("client", send), background(5)]:
        job.result()
    assert server.result() == b"hello!"
    is_accused, seen = accused(cluster, findings)
    return not is_accused, seen


main(test)
