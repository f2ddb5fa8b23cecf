#!/usr/bin/env python3
"""The exit is captured by ERSPAN. A link that keeps a VLAN tag must be clean, and one that adds an MPLS label must not.

Control: the exit is captured directly.
"""
# Fixed: N3041
import struct

from files import CONTROL, ip, main, paced, read_pcap, tag, text, udp, verify, write_pcap

SWITCH, COLLECTOR = bytes([203, 0, 113, 7]), bytes([203, 0, 113, 8])
PLAIN, VLAN, MPLS = map(bytes.fromhex, ("0800", "8100 001e 0800", "8847 00028140"))


def frame(n, header):
    plain = udp(n, text(n))
    return plain[:12] + header + plain[14:]


def captured(n, inner):
    header = struct.pack(">HHIHHI", 0x1000, 0x88BE, n, 0x1000, 7, 0)
    return inner if CONTROL else ip(47, header + inner, n, SWITCH, COLLECTOR)


def clean_blocks(before, after):
    tag(paced([frame(n, before) for n in range(1000)]))
    write_pcap("exit", [(time, captured(n, frame(n, after))) for n, (time, _) in enumerate(read_pcap("tagged"))])
    done = verify(link_changes=None)
    assert done.verdicts, done.err
    return sum(verdict["verdict"] == "clean" for verdict in done.verdicts)


def check():
    kept, added = clean_blocks(VLAN, VLAN), clean_blocks(PLAIN, MPLS)
    return not kept or bool(added), f"clean blocks: {kept} if the tag is kept, {added} if a label is added"


main(check)
