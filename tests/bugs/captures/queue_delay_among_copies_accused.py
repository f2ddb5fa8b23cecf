#!/usr/bin/env python3
"""Honest links that only delay, by far less than 400 ms. Nothing is lost, added or changed, so there may be no finding.

default  Two paths by connection, one 100 ms slower; a fifth of the packets are identical keepalives of 5 connections.
--fifo   One queue, order kept, whose delay rises to 150 ms and falls again every 2 s; 9 in 10 are keepalives of 20.
Control: the same delays, and each keepalive has its own IP id.
"""
# Fixed: N682
# Fixed: N682 --fifo
import random
import sys
from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

FIFO = "--fifo" in sys.argv
SEEDS = [14, 16, 54, 59] if FIFO else [1, 2, 3, 4, 5, 6]  # Of the first 60, those four showed it most often.


def traffic(chance):
    share, streams, gap = (0.9, 20, MS) if FIFO else (0.2, 5, 5 * MS)
    time = START
    for n in range(3000):
        time += int(chance.expovariate(1 / gap)) + SECOND * (FIFO and chance.random() < 0.002)
        if chance.random() < share:
            ports = 2000 + chance.randrange(streams), 4500
            for copy in range(chance.choice([1, 1, 1, 3]) if FIFO else 1):
                yield time, udp((3 * n + copy) * CONTROL, b"keepalive", ports)
        else:
            yield time, udp(n, text(n), (5000 + chance.randrange(9), 53))


def delay(time, frame):
    return int(150 * MS * (1 - abs((time - START) % (2 * SECOND) / SECOND - 1))) if FIFO else frame[35] % 2 * 100 * MS


def check():
    seen = {}
    for seed in SEEDS:
        with open("key", "w") as key:
            key.write(f"{seed:064x}")
        tag(traffic(random.Random(seed)))
        arrived = ((t + 100 * US + delay(t, f), f) for t, f in read_pcap("tagged"))
        write_pcap("exit", sorted(arrived, key=lambda packet: packet[0]))
        done = verify()
        assert done.code != 2, done.err
        if done.findings:
            seen[seed] = done.findings
    return bool(seen), f"{len(seen)} of {len(SEEDS)} honest captures are accused: {seen}"


main(check)
