#!/usr/bin/env python3
"""An honest `nat` firewall blocks 5% of packets, in order. 60% are keepalives (IP id 0) of 40 connections.

There are 125 packets/s. No port that it gives is a client's. There may be no finding.
--queues: it blocks nothing, and has two queues, by connection, with 1 ms of jitter.
Control: each keepalive has its own IP id.
"""
# Fixed: N822
# Fixed: N822 --queues
import random
import sys
from files import CONTROL, MS, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
QUEUES = "--queues" in sys.argv


def findings_of(seed):
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance, time, sent = random.Random(seed), START, []
    for n in range(400):
        time += int(chance.expovariate(1 / (8 * MS))) + 20 * US
        like = chance.random() < 0.6
        sent.append((time, n * CONTROL, b"keepalive", 3000 + chance.randrange(40))
                    if like else (time, n, text(n), 2000))
    tag([(t, udp(i, data, (port, 53))) for t, i, data, port in sent])
    inside, out, last = [], [], [0, 0]
    for n, ((t, frame), (_, i, data, port)) in enumerate(zip(read_pcap("tagged"), sent)):
        inside.append((t + 50 * US, frame))
        if not QUEUES and chance.random() < 0.05 and n > 20:
            continue
        queue = port % 2 * QUEUES
        last[queue] = max(last[queue] + US, t + 100 * US + int(abs(chance.gauss(0, 1)) * MS) * QUEUES)
        out.append((last[queue], udp(i, data, (port + 20000, 53), src=PUBLIC)))
    write_pcap("inside", inside)
    write_pcap("exit", sorted(out))
    done = verify("--function=nat=inside,exit", "--allow=nat=nat", *["--may-drop=nat"] * (not QUEUES))
    assert done.code in (0, 1, 3), done.err
    return sum(done.findings.values())


def check():
    seen = {seed: count for seed in range(40) if (count := findings_of(seed))}
    return bool(seen), f"{len(seen)} of 40 honest captures are accused (seed: packets): {seen}"


main(check)
