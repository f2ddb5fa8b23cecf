"""N2711: in capture files, a NAT sends one keepalive twice, which is told as an injection and a modification.

Trigger: the connection's keepalives are identical. Control: each has its own IP id.
"""

# Fixed: N2711
from files import CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, paced, tag, verify


def check():
    keepalives = [Packet(sport=4500, dport=4500, data=b"\xff", ident=n * CONTROL) for n in range(8)]
    before = hop(tag(mixed(background(4), paced(keepalives, 500 * MS, 103 * MS))))
    victim = [n for n, (_, packet) in enumerate(before) if packet.dport == 4500][4]
    after = hop(before, lambda n, packet: [packet.but(src=PUBLIC)] * (1 + (n == victim)))
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    assert got.code != 2, got
    return got.findings != {"inject at nat": 1}, f"expected 1 inject at nat; got {got}"


main(check)
