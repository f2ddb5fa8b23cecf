#!/usr/bin/env python3
"""An honest link's exit is captured merged, with a snap length that ends inside the TCP header.

Control: it ends after that header.
"""
# Fixed: N3045
from files import CONTROL, MS, START, US, main, read_pcap, tag, tcp, text, verify, write_pcapng

SEGMENTS, SIZE = 400, 500


def frame(first, count):
    return tcp(first, first * SIZE, b"".join(text(n, SIZE) for n in range(first, first + count)))


def check():
    tag([(START + n // 4 * 40 * MS + n % 4 * 20 * US, frame(n, 1)) for n in range(SEGMENTS)])
    times = [time for time, _ in read_pcap("tagged")]
    write_pcapng("exit", [(times[n + 3], frame(n, 4)) for n in range(0, SEGMENTS, 4)], snap=54 if CONTROL else 48)
    done = verify(link_changes=None)
    return bool(done.findings), str(done)


main(check)
