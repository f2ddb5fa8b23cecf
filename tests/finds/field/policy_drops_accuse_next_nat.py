"""H806: a translating firewall blocks two datagrams, and the honest NAT behind it is accused.

Control: it blocks none. """

# Fixed: H806
from files import CONTROL, MS, PUBLIC, Packet, hop, main, mixed, noise, paced, tag, verify


def check():
    segments = paced(Packet(6, dport=443, seq=300 * n, ack=77, ident=n + 1, data=noise(n, 300)) for n in range(500))
    queries = [Packet(sport=5000 + n, dport=53, ident=n, data=noise(n, 40)) for n in range(4)]
    blocked = [] if CONTROL else queries[:2]
    first = hop(tag(mixed(segments, paced(queries, 1500 * MS, 203 * MS))))
    passed = hop(first, lambda n, packet: None if packet in blocked else packet.but(src="10.0.0.1"))
    second = hop(passed)
    left = hop(second, lambda n, packet: packet.but(src=PUBLIC))
    rights = "--may-drop", "fw", "--allow", "fw=nat", "--allow", "nat=nat"
    got = verify(hop(left), *rights, fw=(first, passed), nat=(second, left))
    assert got.code != 2, got
    return bool(got.findings), f"expected no finding; got {got}"


main(check)
