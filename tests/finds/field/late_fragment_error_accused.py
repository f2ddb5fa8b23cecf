"""N380: an honest firewall answers a datagram whose second fragment never came after 270 s, and is accused.

Control: it answers after 30 s. """

# Open: N380
from files import CONTROL, MS, Packet, SECOND, background, hop, main, mixed, noise, paced, tag, verify


def check():
    datagram = Packet(sport=42000, ident=60000, data=noise("datagram", 600))
    first = datagram.fragments(400)[0]
    before = hop(tag(mixed(background(280, 40 * MS), paced([first], start=1003 * MS))))
    error = datagram.back(proto=1, sport=11 << 8 | 1, dport=0, data=first[14:])
    passed = hop(before, lambda n, packet: None if packet == first else packet)
    after = mixed(passed, paced([error], start=1003 * MS + (30 if CONTROL else 270) * SECOND))
    got = verify(hop(after), "--may-drop", "fw", "--allow", "fw=reject", fw=(before, after))
    assert got.code != 2, got
    return bool(got.findings), f"expected no finding; got {got}"


main(check)
