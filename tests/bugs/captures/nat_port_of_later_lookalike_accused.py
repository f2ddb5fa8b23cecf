#!/usr/bin/env python3
"""An honest NAT numbers its ports from 1024: A:5060 gets 1024, and B, whose own port is 1024, gets 1025.

Both send the same keepalive (IP id 0) ten times, about once a second, among other traffic. B's first comes 5 ms after
A's. Nothing is lost, changed or reordered, and the NAT takes 50 us. So there may be no finding.
Control: B's own port is 5062.
"""
# Fixed: N820
import random
from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

A, B, C, PUBLIC = (bytes([192, 0, 2, 11]), bytes([192, 0, 2, 12]), bytes([192, 0, 2, 13]), bytes([203, 0, 113, 1]))


def check():
    chance = random.Random(1)
    sent = [(n * 5 * MS + chance.randrange(4 * MS), n + 1, text(n), C, 40000, 2000) for n in range(2400)]
    for n in range(10):
        sent.append((SECOND + n * SECOND, 0, b"\r\n\r\n", A, 5060, 1024))
        sent.append((SECOND + 5 * MS + n * 1050 * MS, 0, b"\r\n\r\n", B, 5062 if CONTROL else 1024, 1025))
    sent.sort()
    tag([(START + t, udp(i, data, (port, 5060), src=host)) for t, i, data, host, port, _ in sent])
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    left = (udp(i, data, (port, 5060), src=PUBLIC) for _, i, data, _, _, port in sent)
    write_pcap("exit", [(t + 100 * US, frame) for (t, _), frame in zip(tagged, left)])
    done = verify("--function=nat=inside,exit", "--allow=nat=nat")
    assert done.code in (0, 1, 3), done.err
    return bool(done.findings), f"an honest NAT: {done}"


main(check)
