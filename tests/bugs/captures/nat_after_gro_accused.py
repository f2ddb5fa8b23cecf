#!/usr/bin/env python3
"""An honest NAT is accused if the capture before it is merged (GRO) and the one after it is not, as on a Linux router.

The entry and the exit hold the same segments, one for one. Five go through the NAT as one frame, in 30 us. The sender
repeats one of them 200 ms later, when it has long left.
Control: the later segment has other bytes.
"""
# Fixed: N342
from files import CLIENT, CONTROL, MS, START, US, main, read_pcap, tag, tcp, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
SIZE = 1400


def segments(ident, first, count, port, src, merged):
    parts = [text(n, SIZE) for n in range(first, first + count)]
    parts = [b"".join(parts)] if merged else parts
    ports = (port + 500 * (src == PUBLIC), 443)
    return [tcp(ident + n, port * 1000 + (first + n) * SIZE, part, ports, src) for n, part in enumerate(parts)]


def traffic(src=CLIENT, merged=False):
    """A list of frames for each send. The sends are 5 ms apart."""
    sends = [[udp(n, text(n), (1000 + n, 53), src=src)] for n in range(2000)]
    sends[600] = segments(100, 0, 5, 40000, src, merged)
    sends[640] = segments(105, 5 if CONTROL else 3, 1, 40000, src, merged)
    return sends


def check():
    entry = traffic()
    tag([(START + number * 5 * MS + n, frame) for number, send in enumerate(entry) for n, frame in enumerate(send)])
    tagged = read_pcap("tagged")
    times = [[next(tagged)[0] for _ in send][-1] for send in entry]
    for name, delay, sends in (("inside", 20 * US, traffic(merged=True)), ("exit", 50 * US, traffic(PUBLIC))):
        write_pcap(name, [(time + delay, frame) for time, send in zip(times, sends) for frame in send])
    done = verify("--function", "nat=inside,exit", "--allow", "nat=nat")
    assert done.code != 2, done.err
    return bool(done.findings), f"an honest NAT: {done}"


main(check)
