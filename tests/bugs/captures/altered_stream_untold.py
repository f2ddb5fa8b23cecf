#!/usr/bin/env python3
"""A function with `normalize` alters every segment of a TCP connection. At least nine in ten must be `modify`.

--long: the connection has 5,000 segments, and not 200. Control: the function has no permission.
"""
# Fixed: G14
# Fixed: G14 --long
import sys
from files import CONTROL, US, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

SEGMENTS = 5000 if "--long" in sys.argv else 200


def check():
    tag(paced(tcp(n, 1000 + 48 * n, text(n)) for n in range(SEGMENTS)))
    sent = enumerate(read_pcap("tagged"))
    write_pcap("exit", [(t + 500 * US, tcp(n, 1000 + 48 * n, b"X" + text(n)[1:])) for n, (t, _) in sent])
    done = verify("--function=fw=tagged,exit", *["--allow=fw=normalize"] * (not CONTROL))
    assert done.code in (0, 1, 3), done.err
    return done.findings.get("modify", 0) < 0.9 * SEGMENTS, done


main(check)
