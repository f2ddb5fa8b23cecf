#!/usr/bin/env python3
"""The entry capture is whole, and both captures of an honest NAT keep 128 bytes a frame. There may be no finding.

Control: the entry keeps 128 bytes too.
"""
# Fixed: N1084
from files import CONTROL, MS, US, main, paced, read_pcap, tag, text, udp, verify, write_pcapng

PUBLIC = bytes([203, 0, 113, 1])


def check():
    write_pcapng("in", paced((udp(n, text(n, 1200)) for n in range(400)), 5 * MS), snap=128 if CONTROL else 262144)
    tag()
    times = list(enumerate(t for t, _ in read_pcap("tagged")))
    write_pcapng("inside", [(t + 20 * US, udp(n, text(n, 1200))) for n, t in times], snap=128)
    write_pcapng("exit", [(t + 50 * US, udp(n, text(n, 1200), (50000, 5004), src=PUBLIC)) for n, t in times], snap=128)
    done = verify("--function=nat=inside,exit", "--allow=nat=nat")
    assert done.code in (0, 1, 3), done.err
    return bool(done.findings), done


main(check)
