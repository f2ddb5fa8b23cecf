#!/usr/bin/env python3
"""A packet is sent 1 to 4 bytes shorter than its IP length, and only the exit keeps check sequences.

Untouched, so no finding is allowed. Control: 5 to 8 bytes short.
"""
# Fixed: N773
import zlib
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    seen = {}
    for cut in range(1 + 4 * CONTROL, 5 + 4 * CONTROL):
        tag(paced((udp(n, text(n, 200))[: 242 - cut * (n == 1250)] for n in range(3000)), 2 * MS))
        write_pcap("exit", [(t, f + zlib.crc32(f).to_bytes(4, "little")) for t, f in read_pcap("tagged")])
        done = verify()
        assert done.code != 2, done.err
        seen[cut] = done.findings
    return any(seen.values()), seen


main(check)
