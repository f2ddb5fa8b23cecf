#!/usr/bin/env python3
"""A firewall that may drop blocks 30% of packets: five streams of identical ones, 50 a second each, and 16 unique ones
a second. The last link stalls five times for 1.5 s, in order, and loses nothing. The manual says that is no drop.

Control: no stall. --steps: the clock of the firewall's output capture steps five times by 1 s instead.
"""
# Fixed: N775
# Fixed: N775 --steps
import random
import sys
from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap


def findings(seed):
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance = random.Random(seed)
    packets = [(START + chance.randrange(12 * SECOND), udp(n, text(n))) for n in range(200)]
    for stream in range(5):
        times = range(chance.randrange(20 * MS), 12 * SECOND, 20 * MS)
        packets += [(START + time, udp(0, b"keepalive", (2000 + stream, 4500))) for time in times]
    tag(sorted(packets))
    passed = [(t + 100 * US, f) for t, f in read_pcap("tagged") if chance.random() > 0.3]
    troubles = [] if CONTROL else chance.sample(range(len(passed)), 5)
    out, arrived, last, step = [], [], 0, 0
    for n, (time, frame) in enumerate(passed):
        steps = "--steps" in sys.argv
        step += chance.choice([-SECOND, SECOND]) * (steps and n in troubles)
        last = max(last + US, time + 100 * US + 1500 * MS * (not steps and n in troubles))
        out.append((time + step, frame))
        arrived.append((last, frame))
    write_pcap("out", out)
    write_pcap("exit", arrived)
    done = verify("--function=fw=tagged,out", "--may-drop=fw")
    assert done.code in (0, 1, 3), done.err
    return done.findings


def check():
    seen = [each for each in map(findings, range(30)) if each]
    return bool(seen), f"{len(seen)} of 30 honest captures are accused: {seen}"


main(check)
