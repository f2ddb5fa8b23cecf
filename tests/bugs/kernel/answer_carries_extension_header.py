"""A firewall puts 196 bytes of its own in an extension header of its "port unreachable". That reads clean.

With --control its quote is of no packet that it dropped. Harness: kernel/net.py and routed.py.
"""
# Fixed: N384

import socket
import time

from net import CONTROL, Job, findings, main
from routed import C6, S6, accused, background, firewall, outwait_old_packets


def answer():
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x86DD)) as tap:
        tap.settimeout(10)
        while b"blocked" not in (packet := tap.recv(2000)):
            pass
    line = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    line.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, bytes([0, 24, 0x1E, 196]) + b"x" * 196)
    line.sendto(bytes([1, 4, 0, 0, 0, 0, 0, 0]) + (packet[:-1] + b"?" if CONTROL else packet), (C6, 0))


def ask():
    time.sleep(2)
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as line:
        line.connect((S6, 5300))
        line.send(b"blocked")
        line.settimeout(5)
        try:
            line.recv(1)
        except ConnectionRefusedError:
            return


def test():
    cluster = firewall("table inet t { chain f { type filter hook forward priority 0; udp dport 5300 drop; }; }")
    outwait_old_packets()
    jobs = [Job("fw", answer), Job("client", ask), background(5)]
    for job in jobs:
        job.result()
    is_accused, seen = accused(cluster, findings)
    return not is_accused, seen


main(test)
