#!/usr/bin/env python3
"""An honest function with `nat,normalize` is accused if two connections upload the same file, with GRO before it.

The entry and the exit hold the same segments, one for one. The capture before the function holds each burst as one
frame. Nothing is lost or sent twice. Control: the two connections upload different files.
"""
# Fixed: N342
from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, tcp, text, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
SIZE = 1400


def traffic(src=CLIENT, merged=False):
    """A list of frames for each send. The sends are 5 ms apart."""
    sends, sent, idents = [], [0, 0], [0, 5000]
    for number in range(600):
        which, count = number % 2, (4, 1, 0)[number % 3]
        first = sent[which]
        sent[which] += count
        parts = [text(n + 10000 * which * CONTROL, SIZE) for n in range(first, first + count)]
        ports = (2000 + which + 1000 * (src == PUBLIC), 443)
        parts = [b"".join(parts)] if merged or not parts else parts
        seq, ident = which * 10**8 + first * SIZE, idents[which]
        sends.append([tcp(ident + n, seq + n * SIZE, part, ports, src) for n, part in enumerate(parts)])
        idents[which] += count or 1
    return sends


def check():
    entry = traffic()
    tag([(START + number * 5 * MS + n, frame) for number, send in enumerate(entry) for n, frame in enumerate(send)])
    tagged = read_pcap("tagged")
    times = [[next(tagged)[0] for _ in send][-1] for send in entry]
    for name, delay, sends in (("inside", 20 * US, traffic(merged=True)), ("exit", 50 * US, traffic(PUBLIC))):
        write_pcap(name, [(time + delay, frame) for time, send in zip(times, sends) for frame in send])
    done = verify("--function", "nat=inside,exit", "--allow", "nat=nat,normalize")
    assert done.code != 2, done.err
    return bool(done.findings), f"an honest NAT: {done}"


main(check)
