#!/usr/bin/env python3
"""A link replays one copy of a repeated packet and, 12 s later, drops another. Unique packets flow between the copies.

The dropped copy's block may be neither clean nor intact. Control: no replay.
"""
# Fixed: N570
import random

from files import CONTROL, MS, START, main, read_pcap, tag, udp, text, verify, write_pcap


def check():
    seen, vouched = [], 0
    for seed in range(10):
        chance = random.Random(seed)
        with open("key", "w") as key:
            key.write(f"{seed:064x}")
        copies = [(START + n * 20 * MS + chance.randrange(10 * MS), udp(0, b"keepalive")) for n in range(1000)]
        tag(sorted(copies + [(START + chance.randrange(20_000 * MS), udp(n, text(n), (7, 8))) for n in range(3000)]))
        sent = list(read_pcap("tagged"))
        numbers = [n for n, (_, frame) in enumerate(sent) if b"keepalive" in frame]
        time, frame = sent[numbers[200]]
        victim = numbers[800]
        write_pcap("exit", sorted(sent[:victim] + sent[victim + 1 :] + [(time + 7 * MS, frame)] * (not CONTROL)))
        done = verify()
        assert done.code != 2, done.err
        vouched += done.of_packet(victim) in ("clean", "intact")
        seen.append(f"{done}, victim {done.of_packet(victim)}")
    return vouched > 0, f"{vouched} of 10 vouched for\n  " + "\n  ".join(seen)


main(check)
