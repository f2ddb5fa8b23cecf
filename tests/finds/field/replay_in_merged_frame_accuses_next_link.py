"""N2713: a bridge repeats one segment, its output is captured merged, and the honest next link is accused too.

Control: it was not captured merged.
"""

# Open: N2713
from files import CONTROL, MS, Packet, hop, main, mixed, noise, paced, tag, verify


def merged(timed):
    out = []
    for time, packet in timed:
        if out and time - out[-1][0] < 10 * MS and packet.seq == (last := out[-1][1]).seq + len(last.data):
            out[-1] = time, last.but(data=last.data + packet.data)
        else:
            out.append((time, packet))
    return timed if CONTROL else out


def check():
    segments = [Packet(6, dport=443, seq=1000 * n + 1, ack=5, ident=n + 1, data=noise(n, 1000)) for n in range(400)]
    before = hop(tag(mixed(*(paced(segments[n::4], 30 * MS, n * MS // 50) for n in range(4)))))
    after = hop(before, lambda n, packet: [packet] * (1 + (n == 201)))
    got = verify(hop(after), bridge=(before, merged(after)))
    assert got.code != 2, got
    return got.findings != {"inject at bridge": 1}, f"expected 1 inject at bridge; got {got}"


main(check)
