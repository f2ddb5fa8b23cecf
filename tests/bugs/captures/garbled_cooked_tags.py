#!/usr/bin/env python3
"""libpcap garbles VLAN tags in a cooked capture. `verify` must name that cause, and accuse nobody.

Each tagged packet is captured garbled on the trunk, alone or beside a sound frame from the VLAN's own interface.
Control: the tags are sound.
"""
# Fixed: P35
# Fixed: P35 --control
import itertools
import struct

from files import CONTROL, main, paced, read_pcap, tag, text, udp, verify, write_pcap

V1, V2 = 113, 276


def frame(n, is_tagged):
    plain = udp(n, text(n))
    return plain[:12] + struct.pack(">HH", 0x8100, 30) * is_tagged + plain[12:]


def cooked(link, whole):
    if link == V1:
        return struct.pack(">3H8s", 0, 1, 6, whole[6:12]) + whole[12:]
    return whole[12:14] + struct.pack(">HIHBB8s", 0, 2, 1, 0, 6, whole[6:12]) + whole[14:]


def untagged(link, whole):
    return cooked(link, whole[:12] + whole[16:])


def in_address(link, whole):
    at = 12 if link == V1 else 14
    return untagged(link, whole)[:at] + whole[12:16] + untagged(link, whole)[at:]


def under_inner_type(link, whole):
    return cooked(link, whole[:12] + whole[16:18] + whole[14:])


def only_its_type(link, whole):
    return cooked(link, whole[:14] + whole[18:])


def check():
    wrong = []
    for every in (1, 10, 400):
        tag(paced([frame(n, n % every == 0) for n in range(1000)]))
        ways = [cooked] if CONTROL else [in_address, under_inner_type, only_its_type]
        for link, way, twice in itertools.product((V1, V2), ways, (False, not CONTROL)):
            left = []
            for time, whole in read_pcap("tagged"):
                is_tagged = whole[12] == 0x81
                left.append((time, (way if is_tagged else cooked)(link, whole)))
                left += [(time + 1000, untagged(link, whole))] * (is_tagged and twice)
            write_pcap("exit", left, link)
            done = verify()
            if not (done.code == 0 if CONTROL else done.code == 2 and "garbled" in done.err):
                wrong.append(f"{way.__name__} in {link}, one in {every}, twice {twice}: {done}")
    return bool(wrong), "\n".join(wrong)


main(check)
