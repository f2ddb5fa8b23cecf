#!/usr/bin/env python3
"""One of a stream of identical packets goes round a function. That is found, but its own block can be clean.

The packets are 5 ms apart on average, and each link has 0.2 ms of jitter. Control: each packet has its own IP id.
"""
# Fixed: N424
import collections
import csv
import random

from files import CONTROL, MS, START, US, main, read_pcap, tag, udp, verify, write_pcap


def link(packets, chance):
    arrived, last = [], 0
    for time, frame in packets:
        last = max(last + US, time + 100 * US + int(abs(chance.gauss(0, 200 * US))))
        arrived.append((last, frame))
    return arrived


def verdicts(seed):
    """On the block of each packet that is led round in turn: the first of a block."""
    chance, time, packets = random.Random(seed), START, []
    for n in range(1500):
        time += int(chance.expovariate(1 / (5 * MS)))
        packets.append((time, udp(n * CONTROL, b"keepalive")))
    tag(packets)
    sent = list(read_pcap("tagged"))
    with open("index.csv") as rows:
        blocks = [(row["flow"], row["block"]) for row in csv.DictReader(rows)]
    for at in (n for n in range(1, len(sent)) if blocks[n] != blocks[n - 1]):
        inside = link(sent[:at] + sent[at + 1 :], chance)
        write_pcap("inside", inside)
        write_pcap("exit", link(inside[:at] + [sent[at]] + inside[at:], chance))
        done = verify("--function", "fw=inside,inside")
        assert done.code != 2, done.err
        yield done.of_packet(at)


def check():
    seen = collections.Counter(verdict for seed in range(6) for verdict in verdicts(seed))
    return seen["clean"] + seen["intact"] > 0, f"the rerouted packets' own blocks: {dict(seen)}"


main(check)
