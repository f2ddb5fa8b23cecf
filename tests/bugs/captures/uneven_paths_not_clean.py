#!/usr/bin/env python3
"""An honest router spreads 4,000 queries to one host over two next hops, 95 to 5.

That is a limit: a link that diverts one in 20 writes the same file. So those blocks must be unknown, with no finding.
So must half and half (N772). With both named, any spread must exit 0, by connections or by pairs of hosts.
"""
# Fixed: N778
import zlib
from files import MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def spread(frames, receiver_of):
    tag(paced(frames, 10 * MS))
    write_pcap("exit", [(t, b"\2\0\0\0\0" + bytes([receiver_of(f)]) + f[6:]) for t, f in read_pcap("tagged")])
    return verify(), verify("--receiver=02:00:00:00:00:00", "--receiver=02:00:00:00:00:01")


def between_hosts(n):
    """One of the 64 pairs has nearly all the connections."""
    src, dest = divmod(0 if n % 20 else n // 20 % 64, 8)
    return udp(n, text(n), (2000 + n, 53), src=bytes([192, 0, 2, src]), dest=bytes([198, 51, 100, dest]))


def check():
    by_pairs = spread(map(between_hosts, range(4000)), lambda frame: (frame[29] + frame[33]) % 2)
    queries = [udp(n, text(n), (2000 + n, 53)) for n in range(4000)]
    even = spread(queries, lambda frame: zlib.crc32(frame[26:38]) % 2)
    rare = {frame for frame in queries if zlib.crc32(frame[26:38]) % 20 == 0}
    uneven = spread(queries, lambda frame: frame in rare)
    words = {uneven[0].of_packet(n) for n, frame in enumerate(queries) if frame in rare}
    codes = [done.code for done in by_pairs + even + uneven]
    return codes != [3, 0] * 3 or words != {"unknown"}, f"exit codes {codes}; the lesser path's blocks are {words}"


main(check)
