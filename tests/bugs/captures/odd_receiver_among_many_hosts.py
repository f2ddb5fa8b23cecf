#!/usr/bin/env python3
"""A router has one next hop for 40,000 hosts. It sends one of two connections to a late host to a stranger.

That block may not be vouched for. Control: an early host.
"""
# Fixed: N777
from files import CONTROL, US, main, paced, read_pcap, tag, text, udp, verify, write_pcap

HOSTS = 40000
FIRST = 1000 if CONTROL else 39000
ODD = FIRST + 100, FIRST + 101


def frame(n):
    host = FIRST if n in ODD else n
    return udp(n, text(n), (7 if n in ODD else 2000, 53), dest=bytes([198, 18, *divmod(host, 256)]))


def check():
    tag(paced(map(frame, range(HOSTS)), 200 * US))
    sent = enumerate(read_pcap("tagged"))
    write_pcap("exit", [(t, b"\2\0\0\0\0" + bytes([n in ODD]) + f[6:]) for n, (t, f) in sent])
    done = verify()
    assert done.code != 2, done.err
    return done.of_packet(ODD[0]) in ("clean", "intact"), f"{done}; its block is {done.of_packet(ODD[0])}"


main(check)
