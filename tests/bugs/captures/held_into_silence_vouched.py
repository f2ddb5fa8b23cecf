#!/usr/bin/env python3
"""A link holds a packet for 5 s, while 50 others pass it, and lets it go in a pause of the traffic. Traffic goes on
afterwards on the same clock. Its block may be neither clean nor intact.

It is one of three identical keepalives that were sent together; a fourth follows 20 s later.
Control: they have their own IP ids.
"""
# Fixed: N681
from files import CONTROL, MS, SECOND, US, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    seen = {}
    frames = [udp(n, text(n)) for n in range(3000)]
    for n in 1448, 1449, 1450, 1600:
        frames[n] = udp(n * CONTROL, b"keepalive")
    tag((t + 20 * SECOND * (n >= 1500), f) for n, (t, f) in enumerate(paced(frames, 5 * MS)))
    for victim in 1448, 1449, 1450:
        sent = enumerate(read_pcap("tagged"))
        write_pcap("exit", sorted((t + 100 * US + 5 * SECOND * (n == victim), f) for n, (t, f) in sent))
        done = verify()
        assert done.code != 2, done.err
        seen[victim] = done.of_packet(victim), str(done)
    return any(word in ("clean", "intact") for word, _ in seen.values()), seen


main(check)
