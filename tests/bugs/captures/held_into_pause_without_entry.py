#!/usr/bin/env python3
"""The first link holds a packet for 0.9 s, while 40 others pass it, and lets it go in a pause. There is no `--entry`.

Its block may not be clean. Control: with `--entry`.
"""
# Fixed: N686
from files import CONTROL, MS, SECOND, main, paced, read_pcap, tag, text, udp, verify, write_pcap

HELD, PAUSE = 1460, 1500


def check():
    frames = (udp(n, text(n), (1 + n % 3, 53)) for n in range(3000))
    tag((t + SECOND * (n >= PAUSE), f) for n, (t, f) in enumerate(paced(frames, MS)))
    write_pcap("exit", sorted((t + 900 * MS * (n == HELD), f) for n, (t, f) in enumerate(read_pcap("tagged"))))
    done = verify(entry="tagged" if CONTROL else None)
    assert done.code != 2, done.err
    return done.of_packet(HELD) in ("clean", "intact"), f"{done}, its block is {done.of_packet(HELD)}"


main(check)
