#!/usr/bin/env python3
"""An honest router spreads 4,000 queries to one host over two next hops, 95 to 5. It must exit 0.

Control: half and half.
"""
# Open: N778
import zlib
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    tag(paced((udp(n, text(n), (2000 + n, 53)) for n in range(4000)), 10 * MS))
    one_in = 2 if CONTROL else 20
    sent = read_pcap("tagged")
    write_pcap("exit", [(t, b"\2\0\0\0\0" + bytes([zlib.crc32(f[26:38]) % one_in == 0]) + f[6:]) for t, f in sent])
    done = verify()
    assert done.code != 2, done.err
    return done.code != 0, done


main(check)
