#!/usr/bin/env python3
"""A few packets are sent shorter than their IP length, and only the exit's capture keeps Ethernet check sequences.

Untouched, it must exit 0. Four other bytes after such a packet are still a change. Control: no packet is short.
"""
# Fixed: N684
import zlib
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def with_fcs(frame, flip=0):
    return frame + (zlib.crc32(frame) ^ flip).to_bytes(4, "little")


def check():
    frames = [udp(n, text(n, 200)) for n in range(3000)]
    tag(paced((f[:100] if n % 500 == 250 and not CONTROL else f for n, f in enumerate(frames)), 2 * MS))
    sent = list(read_pcap("tagged"))
    write_pcap("exit", [(t, with_fcs(f)) for t, f in sent])
    honest = verify()
    write_pcap("exit", [(t, with_fcs(f, n == 1250)) for n, (t, f) in enumerate(sent)])
    changed = verify().of_packet(1250)
    return honest.code != 0 or (changed != "tampered" and not CONTROL), f"{honest}; with other bytes, {changed}"


main(check)
