#!/usr/bin/env python3
"""B7, C10: 6 s of honest traffic at 290 Mbit/s through a NAT, whose input is mirrored in VXLAN, reads as `modify`.

It starts once `verify` holds 256 MiB of packets. It needs 1 GB of disk. Control: 2 s of the same traffic.
"""

# Fixed: F102

import os

from files import CONTROL, US, main, paced, read_pcap, tag, text, udp, verify, vxlan, write_pcap


def check():
    count = 50000 if CONTROL else 150000
    tag(paced((udp(i, text(i, 1390)) for i in range(count)), 40 * US))
    os.remove("in")
    write_pcap("mirror", ((time, vxlan(frame)) for time, frame in read_pcap("tagged")))
    write_pcap("exit", ((time, udp(i, frame[42:], (51234, 5004), src=bytes([203, 0, 113, 1])))
                        for i, (time, frame) in enumerate(read_pcap("tagged"))))
    done = verify("--function", "firewall=mirror,exit", "--allow", "firewall=nat")
    assert done.code != 124, "verify ran out of time"
    return done.code != 0, f"{count} honest packets: {done}"


main(check)
