"""Floods one tap with the flooded chain's packets, all different: flood.py HOST PORT RATE SECONDS."""

import os
import socket
import struct
import sys
import time

from topology import FLOODED
from traffic import checksum

TRAIN, UDP_SEGMENT = 50, 103

if __name__ == "__main__":
    to, rate, seconds = (sys.argv[1], int(sys.argv[2])), float(sys.argv[3]), float(sys.argv[4])
    ip = struct.pack("!2B3H2B", 0x45, 0, 48, 0, 0x4000, 64, 17), socket.inet_aton("198.18.0.1") + socket.inet_aton(
        "198.19.0.1"
    )
    head = (
        struct.pack("!2I", 0x08 << 24, FLOODED.vni << 8)
        + b"\x02\0\0\0\0\x01\x02\0\0\0\0\x02\x08\0"
        + ip[0]
        + checksum(b"".join(ip)).to_bytes(2, "big")
        + ip[1]
        + struct.pack("!4H", 4000, 53, 28, 0)
    )
    sender, start = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(head) + 20)
    for train in range(int(rate * seconds / TRAIN)):
        if (now := time.monotonic() - start) > seconds:
            break
        if train * TRAIN / rate > now + 0.001:
            time.sleep(train * TRAIN / rate - now)
        noise = os.urandom(20 * TRAIN)
        sender.sendto(b"".join([head + noise[at : at + 20] for at in range(0, len(noise), 20)]), to)
