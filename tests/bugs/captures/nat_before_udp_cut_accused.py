#!/usr/bin/env python3
"""An honest NAT is given merged UDP (GSO or GRO, as of QUIC), and its far capture holds the datagrams.

Each send is three datagrams of 1,200 bytes with rising IP ids. Nothing is lost or changed, so there may be no finding.
--gro: the entry holds the datagrams too, and only the capture before the NAT is merged.
--normalize: the NAT has that permission too.
Control: no capture is merged. --plain, another control: the function cuts them, but does not translate.
"""
# Open: N821
import sys
from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
PLAIN = "--plain" in sys.argv


def send(n, merged, translated=False):
    parts = [text(3 * n + k, 1200) for k in range(3)]
    src, port = (PUBLIC, 50000) if translated else (CLIENT, 40000)
    parts = [b"".join(parts)] if merged and not CONTROL else parts
    return [udp(3 * n + k, part, (port, 443), src=src) for k, part in enumerate(parts)]


def check():
    entry = [send(n, "--gro" not in sys.argv) for n in range(1000)]
    tag([(START + n * 5 * MS + k, frame) for n, frames in enumerate(entry) for k, frame in enumerate(frames)])
    tagged = read_pcap("tagged")
    times = [[next(tagged)[0] for _ in frames][-1] for frames in entry]
    write_pcap("inside", [(t + 20 * US, f) for n, t in enumerate(times) for f in send(n, True)])
    write_pcap("exit", [(t + 50 * US, f) for n, t in enumerate(times) for f in send(n, False, not PLAIN)])
    rights = [] if PLAIN else ["--allow=nat=nat" + ",normalize" * ("--normalize" in sys.argv)]
    done = verify("--function=nat=inside,exit", *rights)
    assert done.code in (0, 1, 3), done.err
    return bool(done.findings), f"an honest function: {done}"


main(check)
