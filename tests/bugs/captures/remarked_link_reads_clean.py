#!/usr/bin/env python3
"""A link moves every packet to the lowest class of service, and nobody has declared that. No block may be clean.

The live system calls that `modify`. Control: the link changes nothing.
"""
# Fixed: K10
import sys

from files import checksum, main, paced, read_pcap, tag, text, udp, verify, write_pcap

CONTROL = "--control" in sys.argv
LOWER_EFFORT = bytes([1 << 2])


def remarked(frame):
    before, after = frame[14:15] + LOWER_EFFORT + frame[16:24], frame[26:34]
    return frame[:14] + before + checksum(before + after) + after + frame[34:]


def check():
    tag(paced([udp(n, text(n)) for n in range(1000)]))
    write_pcap("exit", [(time, frame if CONTROL else remarked(frame)) for time, frame in read_pcap("tagged")])
    done = verify(link_changes=None)
    assert done.verdicts, done.err
    clean = sum(verdict["verdict"] == "clean" for verdict in done.verdicts)
    return bool(clean) != CONTROL, f"{done}; {clean} of {len(done.verdicts)} blocks are clean; {done.err}"


main(check)
