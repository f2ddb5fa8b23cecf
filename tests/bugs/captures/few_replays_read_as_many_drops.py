#!/usr/bin/env python3
"""A link adds five copies to a stream of ten keepalives a second, among unique packets. It drops nothing.

No drop may be told. Control: it adds one.
"""
# Fixed: N579
import random

from files import CONTROL, MS, START, main, read_pcap, tag, text, udp, verify, write_pcap


def check():
    seen = []
    for seed in range(20):
        chance = random.Random(seed)
        copies = [(START + n * 100 * MS + chance.randrange(50 * MS), udp(0, b"keepalive")) for n in range(300)]
        tag(sorted(copies + [(START + chance.randrange(30_000 * MS), udp(n, text(n), (7, 8))) for n in range(900)]))
        sent = list(read_pcap("tagged"))
        extra = [(t + 50 * MS, f) for t, f in sent if b"keepalive" in f][100 : 101 if CONTROL else 105]
        write_pcap("exit", sorted(sent + extra))
        done = verify()
        assert done.code != 2, done.err
        seen.append(done.findings.get("drop", 0))
    return any(seen), f"drops told in 20 runs: {seen}"


main(check)
