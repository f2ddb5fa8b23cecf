#!/usr/bin/env python3
"""A router has one next hop for 100 connections to 10 hosts, but sends 4 of them to a stranger.

Their blocks may be neither clean nor intact. Control: it does so with 3.
"""
# Fixed: N772
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    tag(paced((udp(n, text(n), (2000 + n % 100, 53), dest=bytes([198, 51, 100, n % 10])) for n in range(4000)), 2 * MS))
    diverted = 3 if CONTROL else 4
    sent = enumerate(read_pcap("tagged"))
    write_pcap("exit", [(t, b"\2\0\0\0\0" + bytes([n % 100 < diverted]) + f[6:]) for n, (t, f) in sent])
    done = verify()
    assert done.code != 2, done.err
    return done.of_packet(2000) in ("clean", "intact"), f"{done}; a diverted packet's block is {done.of_packet(2000)}"


main(check)
