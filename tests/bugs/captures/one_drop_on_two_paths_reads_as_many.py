#!/usr/bin/env python3
"""Two paths by connection, one 200 ms slower, each in order. Five streams of identical packets, 20 a second each, run
among 200 unique packets a second. The link drops ONE of the identical packets, and `verify` tells of many drops.

Control: both paths are equally fast. --honest: nothing is dropped.
"""
# Fixed: N776
import random
import sys
from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap


def drops(seed):
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance = random.Random(seed)
    packets = [
        (START + chance.randrange(10 * SECOND), udp(n, text(n), (5000 + chance.randrange(9), 53))) for n in range(2000)
    ]
    for stream in range(5):
        times = range(chance.randrange(50 * MS), 10 * SECOND, 50 * MS)
        packets += [(START + time, udp(0, b"keepalive", (2000 + stream, 4500))) for time in times]
    tag(sorted(packets))
    sent = list(read_pcap("tagged"))
    if "--honest" not in sys.argv:
        del sent[chance.choice([n for n, (_, f) in enumerate(sent) if f.endswith(b"keepalive")])]
    write_pcap("exit", sorted((t + 100 * US + f[35] % 2 * 200 * MS * (not CONTROL), f) for t, f in sent))
    done = verify()
    assert done.code != 2, done.err
    return sum(done.findings.values())


def check():
    told = [drops(seed) for seed in range(20)]
    return max(told) > 2, f"packets in findings, for one drop each: {told}"


main(check)
