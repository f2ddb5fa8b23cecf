#!/usr/bin/env python3
"""A `nat,normalize` function sends the third keepalive (IP id 0) of a live connection to another port.

Two connections send them in turn, 0.5 s apart, so the clock leaves no doubt. That block may not be vouched for.
--host: it goes to another host. --nat, a control: the function may only translate.
--blocks: it may drop, and first blocks a third connection's keepalive.
--newcomer: a third connection sends one 2.7 s later. No finding may name the busy, untouched connection.
Control: each connection has its own payload.
"""
# Fixed: N952
# Fixed: N952 --host
# Fixed: N952 --blocks
# Fixed: N952 --newcomer
import random
import sys
from files import CONTROL, MS, SERVER, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

PUBLIC, STRANGER = bytes([203, 0, 113, 1]), bytes([198, 51, 100, 99])
BLOCKS = "--blocks" in sys.argv


def check():
    chance = random.Random(1)
    sent = [(n * 5 * MS + chance.randrange(4 * MS), n + 1, text(n), 40000) for n in range(1200)]
    keepalives = [((n + 1) * 500 * MS, 0, b"keepalive%d" % (n % 2 * CONTROL), 5060 + n % 2) for n in range(10)]
    keepalives += [(5200 * MS, 0, b"keepalive0", 7000)] * ("--newcomer" in sys.argv)
    sent = sorted(sent + keepalives + [(100 * MS, 0, b"keepalive0", 6000)] * BLOCKS)
    victim = sent.index(keepalives[4])
    tag([(START + t, udp(i, data, (port, 53))) for t, i, data, port in sent])
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    left = []
    for n, ((t, _), (_, i, data, port)) in enumerate(zip(tagged, sent)):
        dest, to = (SERVER, 53) if n != victim else (STRANGER, 53) if "--host" in sys.argv else (SERVER, 54)
        if port != 6000:
            left.append((t + 100 * US, udp(i, data, (port + 200, to), src=PUBLIC, dest=dest)))
    write_pcap("exit", left)
    done = verify("--function=nat=inside,exit", "--allow=nat=nat" + ",normalize" * ("--nat" not in sys.argv),
                  *["--may-drop=nat"] * BLOCKS)
    assert done.code in (0, 1, 3), done.err
    accused = any(f.get("src_port") == 40000 for v in done.verdicts for f in v["findings"])
    return accused or done.of_packet(victim) in ("clean", "intact"), f"{done}; its block is {done.of_packet(victim)}"


main(check)
