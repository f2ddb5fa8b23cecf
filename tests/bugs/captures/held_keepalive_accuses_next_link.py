#!/usr/bin/env python3
"""A `nat,normalize` function holds one keepalive (IP id 0) of A for 1 s. B sends a like one 425 ms after it leaves.

The other packets are unique and untouched, and so is the link to the exit. No finding may name their connection.
--nat: the function may only translate. --lone: the held one is A's only packet.
Control: B's keepalives have another payload.
"""
# Fixed: N954
# Fixed: N954 --lone
import random
import sys
from files import CONTROL, MS, START, TAG_OPTIONS, US, main, read_pcap, run, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
HELD = 1454 * MS
TIMES = (1454,) if "--lone" in sys.argv else (399, 471, 1454, 1936)


def wrongly_named(seed):
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance = random.Random(seed)
    sent = [(t, n + 1, text(n), 40000) for n, t in enumerate(sorted(chance.sample(range(4000 * MS), 500)))]
    sent += [(t * MS, 0, b"keepalive", 5060) for t in TIMES]
    sent += [(t * MS, 0, b"keepalive" + b"!" * CONTROL, 5062) for t in (789, 2879, 3178, 3471)]
    sent.sort()
    write_pcap("in", [(START + t, udp(i, data, (port, 53))) for t, i, data, port in sent])
    assert run("tag", "in", *TAG_OPTIONS, "--flows", "connection").code == 0
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    left = sorted((t + 100 * US + 1000 * MS * (at == HELD), udp(i, data, (port + 200, 53), src=PUBLIC))
                  for (t, _), (at, i, data, port) in zip(tagged, sent))
    write_pcap("out", left)
    write_pcap("exit", [(t + 50 * US, frame) for t, frame in left])
    done = verify("--function=nat=inside,out", "--allow=nat=nat" + ",normalize" * ("--nat" not in sys.argv))
    assert done.code in (0, 1, 3), done.err
    return sum(f["packets"] for v in done.verdicts for f in v["findings"] if f.get("src_port") == 40000)


def check():
    seen = {seed: count for seed in range(40) if (count := wrongly_named(seed))}
    return bool(seen), f"{len(seen)} of 40 captures accuse the untouched connection (seed: packets): {seen}"


main(check)
