#!/usr/bin/env python3
"""An honest NAT that blocks one packet is accused of altering all others of a sender that leaves checksums to the card.

A gateway translates a host on the wire, whose checksums are right, and a local container, whose checksums are
unfinished in every capture. It blocks one of the container's packets. Control: it blocks one of the other host's.

With --bypass there is no NAT and no drop. One sender's checksums are all unfinished, and a function finishes them
(as NFQUEUE does), but for one packet in 50, which passes byte for byte. Control: it finishes all.
"""
# Fixed: N268
# Fixed: N268 --bypass
import struct
import sys

from files import CLIENT, CONTROL, MS, SERVER, US, checksum, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

CONTAINER, PUBLIC = bytes([192, 0, 2, 77]), bytes([203, 0, 113, 1])
BYPASS = "--bypass" in sys.argv


def is_rare(n):
    return n % 50 == 25


def segment(n, src, unfinished):
    frame = tcp(n, 1000 + 48 * n, text(n), (41000 if is_rare(n) else 40000, 443), src=src)
    if not unfinished:
        return frame
    pseudo_sum = bytes(255 - byte for byte in checksum(src + SERVER + struct.pack(">HH", 6, len(frame) - 34)))
    return frame[:50] + pseudo_sum + frame[52:]


def entering(n):
    return segment(n, CONTAINER if is_rare(n) and not BYPASS else CLIENT, BYPASS or is_rare(n))


def leaving(n):
    return segment(n, CLIENT, is_rare(n) and not CONTROL) if BYPASS else segment(n, PUBLIC, is_rare(n))


def check():
    tag(paced(map(entering, range(3000)), 5 * MS))
    blocked = None if BYPASS else 1524 if CONTROL else 1525
    times = [time for time, _ in read_pcap("tagged")]
    write_pcap("exit", [(time + 50 * US, leaving(n)) for n, time in enumerate(times) if n != blocked])
    done = verify("--function", "gw=tagged,exit", *[] if BYPASS else ["--allow", "gw=nat", "--may-drop", "gw"])
    assert done.code != 2, done.err
    return bool(done.findings), f"an honest function: {done}"


main(check)
