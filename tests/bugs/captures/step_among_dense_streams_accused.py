#!/usr/bin/env python3
"""`verify` reports drops that never were, if the exit's clock steps among five dense streams of identical packets.

Control: each packet has its own IP id.
"""
# Fixed: N423
import random

from files import CONTROL, SECOND, START, US, main, read_pcap, tag, udp, verify, write_pcap


def findings(seed):
    chance, packets = random.Random(seed), []
    for n in range(1000):
        frame = udp(n * CONTROL, b"keepalive", (2000 + chance.randrange(5), 4500))
        packets += [(START + n * 1020 * US + late, frame) for late in (0, 20 * US)]
    tag(packets)
    write_pcap("exit", ((time + 2 * SECOND * (n >= 495), frame) for n, (time, frame) in enumerate(read_pcap("tagged"))))
    done = verify()
    assert done.code != 2, done.err
    return done.findings


def check():
    found = [findings(seed) for seed in range(10)]
    return any(found), f"findings in ten honest recordings: {found}"


main(check)
