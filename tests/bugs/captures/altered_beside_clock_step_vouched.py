#!/usr/bin/env python3
"""A function with --may-drop alters the first packet after a silence, in which the clock of its output's capture has
stepped back by 5 s. With --forward the clock steps 0.5 s ahead just after that packet.

The altered packet's block must not be clean or intact. Control: the clock is steady.
"""
# Fixed: N460
# Fixed: N460 --forward
import collections
import sys

from files import CONTROL, MS, SECOND, START, main, read_pcap, tag, text, udp, verify, write_pcap

SPURT = 230


def step(number, victim):
    if CONTROL:
        return 0
    return (number > victim) * 500 * MS if "--forward" in sys.argv else (number >= victim) * -5 * SECOND


def check():
    tag((START + i * 10 * MS + i // SPURT * 2630 * MS, udp(i, text(i))) for i in range(12 * SPURT))
    sent, seen = list(read_pcap("tagged")), collections.Counter()
    for victim in range(SPURT, 11 * SPURT, SPURT):
        out = [(time + MS, frame[:-1] + b"!" if i == victim else frame) for i, (time, frame) in enumerate(sent)]
        write_pcap("out", [(time + step(i, victim), frame) for i, (time, frame) in enumerate(out)])
        write_pcap("exit", out)
        done = verify("--function", "fw=tagged,out", "--may-drop", "fw")
        seen[done.of_packet(victim), str(done)] += 1
    return any(word in ("clean", "intact") for word, _ in seen), f"the altered packet's block was {dict(seen)}"


main(check)
