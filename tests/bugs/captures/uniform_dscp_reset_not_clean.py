#!/usr/bin/env python3
"""An honest link sets the DSCP of every packet to 0, as a provider's edge does. A few have one, of many values.

It must exit 0. Control: the link leaves DSCP alone.
"""
# Fixed: N574
from files import CONTROL, MS, checksum, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def marked(frame, dscp):
    head = frame[14:15] + bytes([dscp << 2]) + frame[16:24]
    return frame[:14] + head + checksum(head + frame[26:34]) + frame[26:]


def check():
    tag(paced((marked(udp(n, text(n)), 0 if n % 100 else n // 100) for n in range(6000)), 2 * MS))
    write_pcap("exit", [(time, frame if CONTROL else marked(frame, 0)) for time, frame in read_pcap("tagged")])
    done = verify()
    assert done.code != 2, done.err
    lost = sum(v["packets"] for v in done.verdicts if v.get("reason") == "not_captured")
    return done.code != 0, f"{done}, {lost} of 6000 packets are not_captured"


main(check)
