#!/usr/bin/env python3
"""`verify` reports drops that never were, if a firewall blocks some keepalives and the last link delays a few packets.

Half the packets are one of five keepalives. The firewall, which may drop, blocks a fifth of all packets. The last link
delivers all that it gets, one in ten of them 60 ms late. Control: each keepalive has its own IP id.
"""
# Fixed: N420
import random

from files import CONTROL, MS, START, main, read_pcap, tag, text, udp, verify, write_pcap


def findings(seed):
    chance, time, packets = random.Random(seed), START, []
    for n in range(2000):
        time += int(chance.expovariate(1 / (20 * MS)))
        if chance.random() < 0.5:
            packets.append((time, udp(n, text(n))))
        else:
            packets.append((time, udp(n * CONTROL, b"keepalive", (2000 + chance.randrange(5), 4500))))
    tag(packets)
    passed = [packet for packet in read_pcap("tagged") if chance.random() > 0.2]
    write_pcap("out", passed)
    write_pcap("exit", sorted((time + 60 * MS * (chance.random() < 0.1), frame) for time, frame in passed))
    done = verify("--function", "fw=tagged,out", "--may-drop", "fw")
    assert done.code != 2, done.err
    return done.findings


def check():
    found = [findings(seed) for seed in range(1, 11)]
    return any(found), f"findings in ten honest recordings: {found}"


main(check)
