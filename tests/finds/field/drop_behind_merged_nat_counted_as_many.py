"""N2712: if a NAT's output was captured merged, one segment that the next link drops is told as four.

Control: it was not captured merged.
"""

# Open: N2712
from files import CONTROL, MS, PUBLIC, Packet, hop, main, mixed, noise, paced, tag, verify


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
    after = hop(before, lambda n, packet: packet.but(src=PUBLIC))
    arrived = hop(after, lambda n, packet: None if n == 201 else packet)
    got = verify(arrived, "--allow", "nat=nat", nat=(before, merged(after)))
    assert got.code != 2, got
    return got.findings != {"drop at nat>exit": 1}, f"expected 1 drop at nat>exit; got {got}"


main(check)
