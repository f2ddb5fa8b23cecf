#!/usr/bin/env python3
"""An honest firewall blocks A's datagram. B's like one (IP id 0) comes 0.3 ms later, and goes on through a NAT.

Order is kept, each hop takes 50 us, and nothing else is lost or changed. So `verify` must exit 0.
--apart: B's comes 50 ms later.
Control: the two have their own IP ids.
"""
# Fixed: N953
# Fixed: N953 --apart
import random
import sys
from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

A, B, C, PUBLIC = (bytes([192, 0, 2, 11]), bytes([192, 0, 2, 12]), bytes([192, 0, 2, 13]), bytes([203, 0, 113, 1]))
LATER = 50 * MS if "--apart" in sys.argv else 300 * US


def check():
    with open("key", "w") as key:
        key.write(f"{1:064x}")
    chance = random.Random(1)
    sent = [(n * 5 * MS + chance.randrange(4 * MS), n + 1, text(n), C, 40000) for n in range(1200)]
    sent += [(2 * SECOND, 0, b"keepalive", A, 5060), (2 * SECOND + LATER, int(CONTROL), b"keepalive", B, 5062)]
    sent.sort()
    tag([(START + t, udp(i, data, (port, 53), src=host)) for t, i, data, host, port in sent])
    tagged = list(read_pcap("tagged"))
    passed = [(t, frame, udp(i, data, (port + 200, 53), src=PUBLIC))
              for (t, frame), (_, i, data, host, port) in zip(tagged, sent) if host != A]
    write_pcap("fw_in", [(t + 50 * US, frame) for t, frame in tagged])
    write_pcap("fw_out", [(t + 100 * US, frame) for t, frame, _ in passed])
    write_pcap("inside", [(t + 150 * US, frame) for t, frame, _ in passed])
    write_pcap("exit", [(t + 200 * US, frame) for t, _, frame in passed])
    done = verify("--function=fw=fw_in,fw_out", "--may-drop=fw", "--function=nat=inside,exit", "--allow=nat=nat")
    assert done.code in (0, 1, 3), done.err
    return done.code != 0, f"an honest firewall and NAT: {done}"


main(check)
