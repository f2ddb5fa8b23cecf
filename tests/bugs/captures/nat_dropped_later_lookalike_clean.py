#!/usr/bin/env python3
"""A NAT gives A:5060 the port 1024, and drops a like datagram (IP id 0) that B:1024 sends 5 ms later.

Each is its connection's only packet. B's block may not be vouched for. Tagged with --flows connection.
--auto: default flows, with the pair placed across the end of a block.
--close: B sends 0.2 ms later, so that the clock cannot tell. --link: B leaves as port 1025, and the next link drops it.
Control: B's own port is 5062.
"""
# Fixed: N820
# Fixed: N820 --close
# Fixed: N820 --close --link
import csv
import random
import sys
from files import CONTROL, MS, SECOND, START, TAG_OPTIONS, US, main, read_pcap, run, text, udp, verify, write_pcap

A, B, C, PUBLIC = (bytes([192, 0, 2, 11]), bytes([192, 0, 2, 12]), bytes([192, 0, 2, 13]), bytes([203, 0, 113, 1]))
AUTO, LINK = "--auto" in sys.argv, "--link" in sys.argv
LATER = 200 * US if "--close" in sys.argv else 5 * MS


def tagged_with_pair(at):
    chance = random.Random(1)
    sent = [(n * 5 * MS + chance.randrange(4 * MS), n + 1, text(n), C, 40000 + n * AUTO, 2000 + n * AUTO)
            for n in range(2400)]
    first = at, 0, b"\r\n\r\n", A, 5060, 1024
    victim = at + LATER, 0, b"\r\n\r\n", B, 5062 if CONTROL else 1024, 1025
    sent = sorted(sent + [first, victim])
    write_pcap("in", [(START + t, udp(i, data, (port, 5060), src=host)) for t, i, data, host, port, _ in sent])
    assert run("tag", "in", *TAG_OPTIONS, "--flows", "auto" if AUTO else "connection").code == 0
    with open("index.csv") as rows:
        return sent, sent.index(first), sent.index(victim), list(csv.reader(rows))[1:]


def check():
    for at in range(2 * SECOND, 4 * SECOND, 4 * MS):
        sent, first, victim, blocks = tagged_with_pair(at)
        if blocks[first] != blocks[victim]:
            break
    assert blocks[first] != blocks[victim]
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    left = [(t + 100 * US, udp(i, data, (port, 5060), src=PUBLIC))
            for (t, _), (_, i, data, _, _, port) in zip(tagged, sent)]
    write_pcap("out", left)
    write_pcap("exit", left[:victim] + left[victim + 1:])
    done = verify(f"--function=nat=inside,{'out' if LINK else 'exit'}", "--allow=nat=nat")
    assert done.code in (0, 1, 3), done.err
    return (done.of_packet(victim) in ("clean", "intact"),
            f"the dropped packet's block is {done.of_packet(victim)},"
            f" the untouched one's {done.of_packet(first)}: {done}")


main(check)
