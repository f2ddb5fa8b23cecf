#!/usr/bin/env python3
"""Random traffic with pauses, verified without `--entry`. The link reorders a little, or holds one packet too long.

No honest link may be accused, and a held packet's block may be neither clean nor intact.
`--seeds FIRST LAST` chooses the links, and `--each` prints every outcome. Control: with `--entry`.
--mostly-clean: three quarters of the honest links' packets must be clean, over eight taggings of each.
"""
# Fixed: N1370 --seeds 1 100
# Fixed: U38 --mostly-clean --seeds 24 24
import collections
import random
import sys

from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

MOSTLY_CLEAN = "--mostly-clean" in sys.argv


def link(seed):
    """For how long a packet was held, its number, and the run of `verify`."""
    chance = random.Random(seed)
    gap, pause = chance.choice([200 * US, MS, 5 * MS, 20 * MS]), chance.choice([0, 500 * MS, SECOND, 3 * SECOND])
    time, sent = START, []
    for n in range(1500):
        time += int(chance.expovariate(1 / gap)) + 20 * US + pause * (n % 500 == 0)
        sent.append((time, udp(n, text(n), (1 + n % 3, 53))))
    tag(sent)
    hold = chance.choice([0, 0, 0, 0, 600, 700, 900, 1500, 2500]) * MS
    victim = chance.choice([500, 1000]) - chance.choice([7, 10, 40, 150, 300])
    late, trouble = chance.choice([0, 0, 2 * MS, 30 * MS]), chance.choice([0, 0, 0, SECOND, -SECOND])
    arrived = sorted((t + (hold if n == victim else late * (chance.random() < 0.05)), frame)
                     for n, (t, frame) in enumerate(read_pcap("tagged")))
    at = chance.randrange(1500)
    write_pcap("exit", [(t + trouble * (n >= at), frame) for n, (t, frame) in enumerate(arrived)])
    done = verify(entry="tagged" if CONTROL else None)
    assert done.code != 2, done.err
    story = f"held {hold // MS}, gap {gap // US}, pause {pause // MS}, late {late // MS}, step {trouble // MS}"
    return hold, story, victim, done


def check():
    first, last = map(int, sys.argv[sys.argv.index("--seeds") + 1:][:2]) if "--seeds" in sys.argv else (1, 200)
    counts = collections.Counter()
    for seed in [*range(first, last + 1)] * (8 if MOSTLY_CLEAN else 1):
        hold, story, victim, done = link(seed)
        if hold:
            vouched = done.of_packet(victim) in ("clean", "intact")
            outcome = "vouched for" if vouched else "found" if done.findings else "unknown"
        else:
            outcome = "accused" if done.findings else "honest"
            counts["honest packets"] += 1500
            counts["clean packets"] += sum(v["packets"] for v in done.verdicts if v["verdict"] == "clean")
        counts[outcome] += 1
        if outcome in ("accused", "vouched for") or "--each" in sys.argv:
            print(f"seed {seed}: {outcome}: {story}: {done}")
    too_few = MOSTLY_CLEAN and counts["clean packets"] < 0.75 * counts["honest packets"]
    return too_few or counts["vouched for"] + counts["accused"] > 0, dict(counts)


main(check)
