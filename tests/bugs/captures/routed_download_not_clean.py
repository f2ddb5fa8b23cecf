#!/usr/bin/env python3
"""Both directions of a download are captured on the two sides of an honest router. One packet in 16 is an ACK.

The ACKs go the other way, so their TTL is one higher at the exit. It must exit 0. Control: one in 3 is an ACK.
"""
# Fixed: N575
from files import CLIENT, CONTROL, MS, SERVER, main, paced, read_pcap, tag, tcp, text, verify, write_pcap


def packet(n, at_exit):
    if n % (3 if CONTROL else 16) == 0:
        return tcp(n, 1, b"", (443, 40000), SERVER, CLIENT, ttl=63 + at_exit)
    return tcp(n, 1000 + 48 * n, text(n), ttl=64 - at_exit)


def check():
    tag(paced((packet(n, False) for n in range(4000)), 5 * MS))
    write_pcap("exit", [(time, packet(n, True)) for n, (time, _) in enumerate(read_pcap("tagged"))])
    done = verify()
    assert done.code != 2, done.err
    lost = sum(v["packets"] for v in done.verdicts if v.get("reason") == "not_captured")
    return done.code != 0, f"{done}, {lost} of 4000 packets are not_captured"


main(check)
