#!/usr/bin/env python3
"""An honest `nat` firewall is given merged QUIC, and its far capture holds the datagrams. It blocks the last send.

All begin with the same flags and 20-byte connection id. There may be no finding.
--short: nothing is blocked, payloads are random, and each send's last part has 8 bytes.
--no-ids: every IP id is 0.
Control: it blocks nothing; with --short, the last part has 16 bytes.
"""
# Fixed: N955
# Fixed: N955 --short
# Fixed: N955 --no-ids
import random
import sys
from files import CONTROL, MS, US, main, paced, read_pcap, tag, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
SHORT, IDS = "--short" in sys.argv, "--no-ids" not in sys.argv


def check():
    chance = random.Random(1)
    head = b"" if SHORT else b"\x40" + chance.randbytes(20)
    sizes = 1200, 1200, (16 if CONTROL else 8) if SHORT else 1200
    sends = [[head + chance.randbytes(size) for size in sizes] for _ in range(600)]
    tag(paced((udp(3 * n * IDS, b"".join(parts), (40000, 443)) for n, parts in enumerate(sends)), 5 * MS))
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 20 * US, frame) for t, frame in tagged])
    passed = sends if CONTROL or SHORT else sends[:-1]
    write_pcap("exit", [(tagged[n][0] + 50 * US, udp((3 * n + k) * IDS, part, (50000, 443), src=PUBLIC))
                        for n, parts in enumerate(passed) for k, part in enumerate(parts)])
    done = verify("--function=nat=inside,exit", "--allow=nat=nat", "--may-drop=nat")
    assert done.code != 2, done.err
    return bool(done.findings), f"{done} {done.err}"


main(check)
