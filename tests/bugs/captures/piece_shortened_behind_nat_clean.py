#!/usr/bin/env python3
"""The first link cuts each segment in two. Behind a NAT, a firewall that may drop takes 100 bytes off one first piece.

Its block must not be vouched for. Control: it takes them off a second piece.
"""
# Fixed: N3444
from files import CLIENT, CONTROL, US, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

PUBLIC, SIZE, HALF, VICTIM = bytes([203, 0, 113, 5]), 1000, 500, 100


def piece(n, nth, src, size):
    start = nth * HALF
    return tcp(2 * n + nth, n * SIZE + start, text(n, SIZE)[start : start + size], src=src)


def check():
    tag(paced([piece(n, 0, CLIENT, SIZE) for n in range(300)]))
    for hops, name in enumerate(("nat-in", "nat-out", "fw-in", "fw-out", "exit"), 1):
        harmed, src = (VICTIM, int(CONTROL)) if hops > 3 else None, PUBLIC if hops > 1 else CLIENT
        pieces = [
            (time + hops * 100 * US, piece(n, nth, src, HALF - 100 * ((n, nth) == harmed)))
            for n, (time, _) in enumerate(read_pcap("tagged"))
            for nth in (0, 1)
        ]
        write_pcap(name, pieces)
    functions = "--function=nat=nat-in,nat-out", "--function=fw=fw-in,fw-out"
    done = verify(*functions, "--allow=nat=nat", "--may-drop=fw", link_changes=None)
    word = done.of_packet(VICTIM)
    return word in ("clean", "intact"), f"its block is {word}; {done}"


main(check)
