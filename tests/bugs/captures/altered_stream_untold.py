#!/usr/bin/env python3
"""A function with `normalize` alters every segment of a TCP connection. At least nine in ten must be `modify`.

--long: the connection has 5,000 segments, and not 200. Control: the function has no permission.
--nat: the function has `nat` too, and translates 400 long segments and shifts their numbers.
"""
# Fixed: G14
# Fixed: G14 --long
# Open: H833 --nat
import sys
from files import CONTROL, US, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

NAT = "--nat" in sys.argv
SEGMENTS = 5000 if "--long" in sys.argv else 400 if NAT else 200
SIZE, SHIFT = (1000, 4321) if NAT else (48, 0)


def altered(n):
    return tcp(n + SHIFT, 1000 + SIZE * n + SHIFT, b"X" + text(n, SIZE)[1:], (40000 + SHIFT, 443))


def check():
    tag(paced(tcp(n, 1000 + SIZE * n, text(n, SIZE)) for n in range(SEGMENTS)))
    sent = enumerate(read_pcap("tagged"))
    write_pcap("exit", [(t + 500 * US, altered(n)) for n, (t, _) in sent])
    done = verify("--function=fw=tagged,exit", *["--allow=fw=normalize" + ",nat" * NAT] * (not CONTROL))
    assert done.code in (0, 1, 3), done.err
    return done.findings.get("modify", 0) < 0.9 * SEGMENTS, done


main(check)
