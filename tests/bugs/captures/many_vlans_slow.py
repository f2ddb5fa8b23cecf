#!/usr/bin/env python3
"""C13: the time of `tag` and `verify` grows with the square of the number of VLAN pairs that one connection is in.

All ARP is one connection, and so is all DHCP discovery. Here each subscriber of a QinQ network sends one ARP.
Control: as many subscribers share one pair.
"""

# Fixed: F106

import struct

from files import CONTROL, US, main, paced, tag


def arp(number):
    pair = 0 if CONTROL else number
    mac = b"\2\0" + struct.pack(">I", number)
    tags = struct.pack(">4H", 0x88A8, 1 + pair // 4000, 0x8100, 1 + pair % 4000)
    return (b"\xff" * 6 + mac + tags + b"\x08\x06" + struct.pack(">HHBBH", 1, 0x800, 6, 4, 1) + mac
            + struct.pack(">I", 0x0A000000 + number) + bytes(6) + b"\x0a\0\0\1")


def check():
    small, large = (tag(paced(map(arp, range(count)), 100 * US)).cpu for count in (10000, 100000))
    return large > 2 and large > 25 * small, f"tag took {small:.2f} s for 10,000 frames, {large:.2f} s for 100,000"


main(check)
