#!/usr/bin/env python3
"""The first link cuts each segment in two. Behind a normalizer, the last link moves one first piece to a VLAN.

Its block must not be vouched for. Control: it moves a second piece.
"""
# Fixed: N3445
from files import CONTROL, US, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

SIZE, HALF, VICTIM, TAG = 1000, 500, 100, bytes.fromhex("8100 0009")


def piece(n, nth, size, tags=b""):
    start = nth * HALF
    plain = tcp(2 * n + nth, n * SIZE + start, text(n, SIZE)[start : start + size])
    return plain[:12] + tags + plain[12:]


def check():
    tag(paced([piece(n, 0, SIZE) for n in range(300)]))
    for hops, name in enumerate(("before", "after", "exit"), 1):
        moved = (VICTIM, int(CONTROL)) if name == "exit" else None
        pieces = [
            (time + hops * 100 * US, piece(n, nth, HALF, TAG * ((n, nth) == moved)))
            for n, (time, _) in enumerate(read_pcap("tagged"))
            for nth in (0, 1)
        ]
        write_pcap(name, pieces)
    done = verify("--function=scrub=before,after", "--allow=scrub=normalize", link_changes=None)
    word = done.of_packet(VICTIM)
    return word in ("clean", "intact"), f"its block is {word}; {done}"


main(check)
