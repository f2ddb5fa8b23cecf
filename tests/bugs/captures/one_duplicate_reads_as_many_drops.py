#!/usr/bin/env python3
"""One packet that a link delivers twice makes `verify` report many drops, among a few streams of keepalives.

The exit's file is `tag`'s output with one record written twice. Nine packets in ten are one of two keepalives.
With --five there are five, and they are denser.
Control: each keepalive has its own IP id. Either way the only true finding is one `inject`.
"""
# Fixed: N421
# Fixed: N421 --five
import random
import sys

from files import CONTROL, MS, START, main, read_pcap, tag, text, udp, verify, write_pcap

KINDS, GAP = (5, 30 * MS) if "--five" in sys.argv else (2, 100 * MS)


def findings(seed):
    chance, time, packets = random.Random(seed), START, []
    for n in range(1000):
        time += int(chance.expovariate(1 / GAP))
        if chance.random() < 0.1:
            packets.append((time, udp(n, text(n))))
        else:
            packets.append((time, udp(n * CONTROL, b"keepalive", (2000 + chance.randrange(KINDS), 4500))))
    tag(packets)
    sent = list(read_pcap("tagged"))
    write_pcap("exit", sent[:501] + sent[500:])
    done = verify()
    assert done.code != 2, done.err
    return done.findings


def check():
    found = [findings(seed) for seed in range(14)]
    return any(each != {"inject": 1} for each in found), f"findings in 14 recordings: {found}"


main(check)
