#!/usr/bin/env python3
"""A link lowers the TTL of 200 DNS queries in 60,000 (0.3%) from 64 to 2, at the start of the capture.

That is no habit, so their blocks may be neither clean nor intact. Control: it does so in the middle.
"""
# Fixed: N577
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def query(n, ttl=64):
    return udp(n, text(n), (1024 + n, 53), ttl=ttl)


def check():
    tag(paced(map(query, range(60_000)), MS))
    harmed = range(30_000, 30_200) if CONTROL else range(300, 500)
    write_pcap("exit", [(t, query(n, 2) if n in harmed else f) for n, (t, f) in enumerate(read_pcap("tagged"))])
    done = verify()
    assert done.code != 2, done.err
    word = done.of_packet(harmed[100])
    return word in ("clean", "intact"), f"{done}, their block is {word}"


main(check)
