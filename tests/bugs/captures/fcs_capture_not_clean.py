#!/usr/bin/env python3
"""The exit's capture keeps every frame's Ethernet check sequence. A few are short, and padded with their VLAN tag.

It must exit 0. Control: the capture has no check sequences.
"""
# Fixed: N573
import struct
import zlib

from files import CONTROL, MS, main, paced, read_pcap, tag, tcp, text, verify, write_pcap


def check():
    frames = (tcp(n, 48 * n, text(n) if n % 300 else b"") for n in range(3000))
    tag(paced(((f[:12] + b"\x81\0\0\7" + f[12:]).ljust(60, b"\0") for f in frames), 5 * MS))
    write_pcap("exit", [(t, f if CONTROL else f + struct.pack("<I", zlib.crc32(f))) for t, f in read_pcap("tagged")])
    done = verify()
    assert done.code != 2, done.err
    lost = sum(v["packets"] for v in done.verdicts if v.get("reason") == "not_captured")
    return done.code != 0, f"{done}, {lost} of 3000 packets are not_captured"


main(check)
