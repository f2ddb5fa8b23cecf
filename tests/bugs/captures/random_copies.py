#!/usr/bin/env python3
"""Random chains that carry identical packets, with jitter, stalls, clock steps, blocked copies and at most one deed.

No honest chain may be accused, and a harmed packet's block may be neither clean nor intact.
No deed may be told as many.
`--seeds FIRST LAST` chooses the chains. Control: each packet has its own IP id.
"""
# Fixed: N370
# Fixed: N1371 --seeds 5076 5076
# Fixed: N1501 --seeds 129 129
import collections
import csv
import random
import sys
from typing import NamedTuple

from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, udp, verify, write_pcap


class Packet(NamedTuple):
    time: int
    frame: bytes
    number: int


def traffic(chance, gap):
    share, streams, even = chance.choice([0.2, 0.5, 0.9, 1]), chance.choice([1, 1, 2, 5]), chance.random() < 0.4
    time = START
    for n in range(chance.choice([300, 700, 1500])):
        time += gap if even else int(chance.expovariate(1 / gap))
        if chance.random() < share:
            yield time, udp(n * CONTROL, b"keepalive", (2000 + chance.randrange(streams), 4500))
        else:
            yield time, udp(n, b"one of a kind")


def link(chance, packets, jitter, late):
    arrived, last = [], 0
    for packet in packets:
        last = max(last + US, packet.time + 100 * US + int(abs(chance.gauss(0, jitter))))
        arrived.append(packet._replace(time=last + 60 * MS * (chance.random() < late)))
    return sorted(arrived)


def stalled(packets, at, length):
    until = packets[min(at, len(packets) - 1)].time + length
    return [p._replace(time=max(p.time, until + n * US)) if n >= at else p for n, p in enumerate(packets)]


def harmed(packets, victim, deed):
    own = [p for p in packets if p.number == victim]
    others = [p for p in packets if p.number != victim]
    altered = [p._replace(frame=p.frame[:-1] + b"?") for p in own]
    return sorted(others + altered * (deed == "modify"))


def choose_victim(chance, count):
    """Most often a packet at a block's edge."""
    with open("index.csv") as rows:
        blocks = [(row["flow"], row["block"]) for row in csv.DictReader(rows)]
    edges = list({block: n for n, block in enumerate(blocks)}.values())
    edges += {block: n for n, block in reversed(list(enumerate(blocks)))}.values()
    return chance.choice(edges) if chance.random() < 0.7 else chance.randrange(count)


def chain(seed):
    """What was done, the victim's number, and the run of `verify`."""
    chance = random.Random(seed)
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    gap = chance.choice([1, 2, 5, 30, 100, 700]) * MS
    tag(traffic(chance, gap))
    packets = [Packet(time, frame, n) for n, (time, frame) in enumerate(read_pcap("tagged"))]
    points = chance.choice([1, 3, 3, 5])
    blocks = points > 1 and chance.random() < 0.4
    deed = chance.choice([None, None, None, "drop", "drop", "modify"] + ["reroute"] * (points > 1))
    victim = choose_victim(chance, len(packets))
    hop = chance.randrange(0, points - 1, 2) if deed == "reroute" else chance.randrange(points)
    hop += blocks and deed == "drop" and hop == 1
    trouble, where = chance.choice([None, None, "step", "stall", "jitter", "late"]), chance.randrange(points)
    at = max(0, victim + chance.randrange(-3, 3)) if chance.random() < 0.6 else chance.randrange(len(packets))
    step = chance.choice([2 * SECOND, -2 * SECOND, gap, 3 * gap, 30 * MS])
    entry = chance.choice(["tagged", "tagged", None])
    diverted = []
    for point in range(points):
        here = trouble if point == where else None
        if deed and point == hop:
            diverted = [p for p in packets if p.number == victim and deed == "reroute"]
            packets = harmed(packets, victim, deed)
        if blocks and point == 1:
            packets = [p for p in packets if p.number == victim or chance.random() > 0.1]
        packets = link(chance, packets, 25 * MS if here == "jitter" else 50 * US, 0.1 * (here == "late"))
        if here == "stall":
            packets = stalled(packets, at, chance.choice([300 * MS, SECOND, 3 * SECOND]))
        if point == hop + 2:
            packets = sorted(packets + diverted)
        write_pcap(
            "exit" if point == points - 1 else f"p{point}",
            ((p.time + step * (here == "step" and n >= at), p.frame) for n, p in enumerate(packets)),
        )
    options = [f"--function=f{n}=p{n},p{n + 1}" for n in range(0, points - 1, 2)] + ["--may-drop=f0"] * blocks
    done = verify(*options, entry=entry)
    assert done.code != 2, done.err
    story = f"gap {gap // MS}, {points} points, {deed} at {hop}, {trouble} at {where}, blocks {blocks}, entry {entry}"
    return deed, story, victim, done


def check():
    first, last = map(int, sys.argv[sys.argv.index("--seeds") + 1 :][:2]) if "--seeds" in sys.argv else (1, 300)
    counts = collections.Counter()
    for seed in range(first, last + 1):
        deed, story, victim, done = chain(seed)
        counts["harmed" if deed else "honest"] += 1
        counts["found"] += bool(deed and done.findings)
        for verdict in [] if deed else done.verdicts:
            counts["honest packets"] += verdict["packets"]
            counts["clean packets"] += verdict["packets"] * (verdict["verdict"] == "clean")
        if done.of_packet(victim) in ("clean", "intact") if deed else done.findings:
            counts["vouched for" if deed else "accused"] += 1
            print(f"seed {seed}: {story}: {done}")
        elif sum(done.findings.values()) > 2:
            counts["overstated"] += 1
            print(f"seed {seed}: {story}: {done}")
    return counts["vouched for"] + counts["accused"] + counts["overstated"] > 0, dict(counts)


main(check)
