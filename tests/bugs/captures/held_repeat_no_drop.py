#!/usr/bin/env python3
"""A query is sent twice, 100 ms apart, among 500 unique packets a second. A link holds the second for 5 s.

Thousands pass it on a steady clock, so it is a drop. Control: the second has its own IP id.
"""
# Fixed: N571
from files import CONTROL, MS, SECOND, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    frames = [udp(n, text(n)) for n in range(6000)]
    frames[1000], frames[1050] = udp(0, b"query", (5000, 53)), udp(int(CONTROL), b"query", (5000, 53))
    tag(paced(frames, 2 * MS))
    write_pcap("exit", sorted((t + 5 * SECOND * (n == 1050), f) for n, (t, f) in enumerate(read_pcap("tagged"))))
    done = verify()
    assert done.code != 2, done.err
    return "drop" not in done.findings, f"{done}, its block is {done.of_packet(1050)}"


main(check)
