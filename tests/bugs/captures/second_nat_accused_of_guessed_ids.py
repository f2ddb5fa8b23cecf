#!/usr/bin/env python3
"""Two honest NATs carry TCP whose IP id never changes. The two captures between them are merged in different ways.

Control: the ids rise.
"""
# Fixed: N3042
from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, tcp, text, verify, write_pcap

MIDDLE, PUBLIC = bytes([203, 0, 113, 1]), bytes([203, 0, 113, 2])
SEGMENTS, SIZE = 120, 500


def frame(first, count, src):
    data = b"".join(text(n, SIZE) for n in range(first, first + count))
    return tcp(first * CONTROL, first * SIZE, data, src=src)


def check():
    tag([(START + n // 4 * 40 * MS + n % 4 * 20 * US, frame(n, 1, CLIENT)) for n in range(SEGMENTS)])
    times = [time + 100 * US for time, _ in read_pcap("tagged")]
    for name, count, src in ("left", 4, MIDDLE), ("came", 2, MIDDLE), ("exit", 1, PUBLIC):
        write_pcap(name, [(times[n + count - 1], frame(n, count, src)) for n in range(0, SEGMENTS, count)])
    done = verify("--function=f=tagged,left", "--function=g=came,exit", "--allow=f=nat", "--allow=g=nat",
                  link_changes=None)
    assert done.verdicts, done.err
    return bool(done.findings), str(done)


main(check)
