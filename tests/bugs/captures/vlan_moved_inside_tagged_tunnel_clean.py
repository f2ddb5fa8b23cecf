#!/usr/bin/env python3
"""A function with no `retag` moves one frame to another VLAN. It is reached by VXLAN, which runs on a VLAN too.

Control: the VXLAN packets have no tag of their own.
"""
# Fixed: N3044
import struct

from files import CONTROL, main, paced, read_pcap, tag, text, udp, verify, vxlan, write_pcap

VICTIM = 300


def in_vlan(frame, vlan):
    return frame[:12] + struct.pack(">HH", 0x8100, vlan) + frame[12:]


def check():
    frames = [udp(n, text(n)) for n in range(1000)]
    tag(paced([in_vlan(frame, 30) for frame in frames]))
    times = [time for time, _ in read_pcap("tagged")]
    for name, victims in ("came", 30), ("exit", 40):
        carried = [vxlan(in_vlan(frame, victims if n == VICTIM else 30), (7, victims))
                   for n, frame in enumerate(frames)]
        write_pcap(name, zip(times, carried if CONTROL else [in_vlan(frame, 99) for frame in carried]))
    done = verify("--function=f=came,exit", link_changes="tags")
    assert done.verdicts, done.err
    word = done.of_packet(VICTIM)
    return word in ("clean", "intact"), f"{done}; the frame's block is {word}"


main(check)
