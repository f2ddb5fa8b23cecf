#!/usr/bin/env python3
"""Without `--entry`, an untouched capture is `tampered` against its own copy, if it has sparse identical packets.

The files on both sides of the function are `tag`'s output, byte for byte. Nine packets in ten are one keepalive, 30 ms
apart on average. With --half it is one in two. Control: each keepalive has its own IP id.
"""
# Fixed: N345
# Fixed: N345 --half
import random
import shutil
import sys

from files import CONTROL, MS, START, main, tag, text, udp, verify

UNIQUE = 0.5 if "--half" in sys.argv else 0.1


def check():
    chance, time, packets = random.Random(1), START, []
    for n in range(700):
        time += int(chance.expovariate(1 / (30 * MS)))
        if chance.random() < UNIQUE:
            packets.append((time, udp(n, text(n))))
        else:
            packets.append((time, udp(n * CONTROL, b"keepalive", (2000 + chance.randrange(1), 4500))))
    tag(packets)
    shutil.copy("tagged", "exit")
    done = verify("--function", "fw=tagged,exit", entry=None)
    assert done.code != 2, done.err
    return bool(done.findings), f"the same file on both sides: {done}"


main(check)
