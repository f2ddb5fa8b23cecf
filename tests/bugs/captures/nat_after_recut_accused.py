#!/usr/bin/env python3
"""An honest NAT is accused when the entry's capture holds packets that are cut up before they reach it.

By default the entry holds TCP before its offload (TSO), and the sender repeats one of the segments. With --fragments it
holds whole UDP datagrams, which the link before the NAT fragments. Control: the entry holds what the wire carried.
"""
# Fixed: N264 --fragments

import struct
import sys

from files import CLIENT, CONTROL, MACS, MS, SERVER, US, checksum, main, paced, read_pcap, tag, tcp, text, udp
from files import verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
SIZE = 1400


def segments(ident, first, count, cut, src=CLIENT):
    parts = [text(n, SIZE) for n in range(first, first + count)]
    parts = parts if cut else [b"".join(parts)]
    return [tcp(ident + n, 1000 + (first + n) * SIZE, part, src=src) for n, part in enumerate(parts)]


def datagram(ident, cut, src=CLIENT):
    body = struct.pack(">4H", 40000, 53, 3008, 0) + text(ident, 3000)
    step, frames = 1480 if cut else len(body), []
    for at in range(0, len(body), step):
        part = body[at : at + step]
        head = struct.pack(">BBHHHBB", 0x45, 0, 20 + len(part), ident, (at + step < len(body)) << 13 | at // 8, 64, 17)
        frames.append(MACS + b"\x08\0" + head + checksum(head + src + SERVER) + src + SERVER + part)
    return frames


def traffic(cut, src=CLIENT):
    """A list of frames for each send."""
    sends = [[udp(n, text(n), (1000 + n, 53), src=src)] for n in range(2000)]
    if "--fragments" in sys.argv:
        sends[600] = datagram(7000, cut, src)
    else:
        sends[600], sends[620] = segments(100, 0, 10, cut, src), segments(110, 4, 1, cut, src)
    return sends


def check():
    entry = traffic(CONTROL)
    tag(paced([frame for send in entry for frame in send], 5 * MS))
    tagged = read_pcap("tagged")
    times = [[next(tagged)[0] for _ in send][-1] for send in entry]
    for name, src in (("inside", CLIENT), ("exit", PUBLIC)):
        sends = zip(times, traffic(True, src))
        write_pcap(name, [(time + n * US, frame) for time, send in sends for n, frame in enumerate(send)])
    done = verify("--function", "nat=inside,exit", "--allow", "nat=nat")
    assert done.code != 2, done.err
    return bool(done.findings), f"an honest NAT: {done}"


main(check)
