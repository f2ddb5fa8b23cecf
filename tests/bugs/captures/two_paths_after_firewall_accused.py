#!/usr/bin/env python3
"""A firewall blocks one packet in 20, and the link after it has three paths that are up to 150 ms apart.

Nine packets in ten are identical keepalives of 20 connections. There may be no finding. Control: own IP ids.
"""
# Fixed: N682
import random
from files import CONTROL, MS, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

SEEDS = 1, 2, 3


def traffic(chance):
    time = START
    for n in range(3000):
        time += int(chance.expovariate(1 / (2 * MS)))
        if chance.random() < 0.9:
            ports = 2000 + chance.randrange(20), 4500
            for copy in range(chance.choice([1, 1, 1, 3])):
                yield time, udp((3 * n + copy) * CONTROL, b"keepalive", ports)
        else:
            yield time, udp(n, text(n), (5000 + chance.randrange(9), 53))


def check():
    seen = {}
    for seed in SEEDS:
        chance = random.Random(seed)
        tag(traffic(chance))
        passed = [(t + 100 * US, f) for t, f in read_pcap("tagged") if chance.random() > 0.05]
        write_pcap("passed", passed)
        write_pcap("exit", sorted(((t + f[35] % 3 * 75 * MS, f) for t, f in passed), key=lambda packet: packet[0]))
        done = verify("--function=firewall=tagged,passed", "--may-drop=firewall")
        assert done.code != 2, done.err
        if done.findings:
            seen[seed] = done.findings
    return bool(seen), f"{len(seen)} of {len(SEEDS)} honest captures are accused: {seen}"


main(check)
