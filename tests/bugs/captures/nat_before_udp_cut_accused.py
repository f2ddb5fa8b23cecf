#!/usr/bin/env python3
"""An honest NAT is given merged UDP (GSO or GRO, as of QUIC), and its far capture holds the datagrams.

Each send is three datagrams of 1,200 bytes with rising IP ids. Nothing is lost or changed, so there may be no finding.
--back: the far capture is the merged one. --one: only one send is merged.
--truncate: the NAT lets out only the first part of each, which must be found.
--short: the last part of each send has 8 bytes.
--gro: the entry holds the datagrams too, and only the capture before the NAT is merged.
--normalize: the NAT has that permission too.
Control: no capture is merged. --plain, another control: the function cuts them, but does not translate.
"""
# Fixed: N821 --short
# Fixed: N821
# Fixed: N821 --gro
# Fixed: N821 --normalize
# Fixed: N821 --back --one
# Fixed: N821 --plain
# Fixed: N821 --truncate
import sys
from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
PLAIN, BACK, TRUNCATE = ("--plain" in sys.argv, "--back" in sys.argv, "--truncate" in sys.argv)


def send(n, merged, translated=False):
    parts = [text(3 * n + k, 1200)[: 8 if k == 2 and "--short" in sys.argv else None] for k in range(3)]
    src, port = (PUBLIC, 50000) if translated else (CLIENT, 40000)
    merged = merged and not CONTROL and (n == 500 or "--one" not in sys.argv)
    parts = [b"".join(parts)] if merged else parts[:1] if TRUNCATE else parts
    return [udp(3 * n + k, part, (port, 443), src=src) for k, part in enumerate(parts)]


def check():
    entry = [send(n, "--gro" not in sys.argv and not BACK) for n in range(1000)]
    tag([(START + n * 5 * MS + k, frame) for n, frames in enumerate(entry) for k, frame in enumerate(frames)])
    tagged = read_pcap("tagged")
    times = [[next(tagged)[0] for _ in frames][-1] for frames in entry]
    write_pcap("inside", [(t + 20 * US, f) for n, t in enumerate(times) for f in send(n, not BACK)])
    write_pcap("exit", [(t + 50 * US, f) for n, t in enumerate(times) for f in send(n, BACK, not PLAIN)])
    rights = [] if PLAIN else ["--allow=nat=nat" + ",normalize" * ("--normalize" in sys.argv)]
    done = verify("--function=nat=inside,exit", *rights)
    return done.code == 2 or bool(done.findings) != (TRUNCATE and not CONTROL), f"{done} {done.err}"


main(check)
