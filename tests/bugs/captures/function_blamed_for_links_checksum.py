#!/usr/bin/env python3
"""A function is accused of a drop and a reroute when the link before it leaves one checksum unfinished.

The entry was captured before the sender's card, and every later capture after it. Only the link may be blamed.
Control: the card finishes that checksum too.
"""
# Fixed: N373
import struct

from files import CLIENT, CONTROL, MS, SERVER, checksum, main, paced, read_pcap, tag, tcp, text, verify, write_pcap


def segment(n, unfinished):
    frame = tcp(n, 1000 + 48 * n, text(n))
    pseudo_sum = bytes(255 - byte for byte in checksum(CLIENT + SERVER + struct.pack(">HH", 6, len(frame) - 34)))
    return frame[:50] + pseudo_sum + frame[52:] if unfinished else frame


def check():
    tag(paced((segment(n, True) for n in range(1000)), 5 * MS))
    times = [time for time, _ in read_pcap("tagged")]
    write_pcap("exit", [(time, segment(n, n == 500 and not CONTROL)) for n, time in enumerate(times)])
    done = verify("--function", "fw=exit,exit")
    assert done.code != 2, done.err
    told = [(finding["kind"], finding["where"]) for verdict in done.verdicts for finding in verdict["findings"]]
    return told != ([] if CONTROL else [("modify", "tagger>fw")]), f"findings: {told}"


main(check)
