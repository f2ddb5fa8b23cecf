#!/usr/bin/env python3
"""Random NATs that carry UDP of many sizes, some of it merged on one side, with blocked and own packets and one deed.

No honest NAT may be accused, a harmed packet's block may not be vouched for, and no chain may be refused.
`--seeds FIRST LAST` chooses the chains, and `--each` prints every outcome. Control: nothing is merged.
"""
import collections
import random
import sys

from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])


def chain(seed):
    """The outcome, and what was done."""
    chance = random.Random(seed)
    side, share = None if CONTROL else chance.choice([None, None, "before", "after"]), chance.choice([0.02, 0.3, 1])
    deed, loose = chance.choice([None, None, "drop", "truncate"]), chance.random() < 0.5
    sends = [[chance.randbytes(1200) for _ in range(2)] + [chance.randbytes(chance.choice([5, 300, 1200]))]
             if chance.random() < share or n == 100 else [chance.randbytes(chance.choice([40, 900, 4000]))]
             for n in range(200)]
    victim = chance.choice([n for n, parts in enumerate(sends) if len(parts) == 1] or [None])
    deed = None if victim is None or (loose and deed == "drop") else deed

    def frames(n, merged, port, src):
        parts = [b"".join(sends[n])] if merged else sends[n]
        parts = [part[:-20] for part in parts] if n == victim and deed == "truncate" and src == PUBLIC else parts
        return [udp(3 * n + k + 1, part, (port, 443), src=src) for k, part in enumerate(parts)]

    entry = [(n, frame) for n in range(200) for frame in frames(n, side == "before", 40000, CLIENT)]
    tag([(START + n * 5 * MS + k, frame) for k, (n, frame) in enumerate(entry)])
    times = {n: t for (n, _), (t, _) in zip(entry, read_pcap("tagged"))}
    out = []
    for n, t in times.items():
        if loose and chance.random() < 0.05:
            out.append((t + 40 * US, udp(n, chance.randbytes(48), (123, 123), src=PUBLIC)))
        if not (deed == "drop" if n == victim else loose and chance.random() < 0.05):
            out += [(t + 50 * US, frame) for frame in frames(n, side == "after", 50000, PUBLIC)]
    write_pcap("exit", out)
    done = verify("--function=nat=tagged,exit", "--allow=nat=nat", *["--may-drop=nat", "--may-send=nat"] * loose)
    story = f"{deed}, merged {side}, share {share}, may drop and send {loose}: {done}"
    if done.code == 2:
        return "refused", story
    if not deed:
        return "accused" if done.findings else "honest", story
    vouched = done.of_packet([n for n, _ in entry].index(victim)) in ("clean", "intact")
    return "found" if not vouched else "allowed" if loose else "vouched for", story


def check():
    first, last = map(int, sys.argv[sys.argv.index("--seeds") + 1:][:2]) if "--seeds" in sys.argv else (1, 200)
    counts, faults = collections.Counter(), ("accused", "vouched for", "refused")
    for seed in range(first, last + 1):
        outcome, story = chain(seed)
        counts[outcome] += 1
        if outcome in faults or "--each" in sys.argv:
            print(f"seed {seed}: {outcome}: {story}")
    return any(counts[fault] for fault in faults), dict(counts)


main(check)
