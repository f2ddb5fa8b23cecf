"""U12: a NAT sends one keepalive of a live connection from another connection's port, and it is vouched for.

Trigger: five connections send the same keepalive. Control: each has its own. """

# Open: U12
from files import CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, paced, tag, verify


def check():
    keepalives = [Packet(sport=5000 + n, dport=53, data=b"keepalive%d" % (n * CONTROL)) for n in range(5)]
    rounds = [paced(keepalives, 5 * MS, (3 + 250 * n) * MS) for n in range(20)]
    before = hop(tag(mixed(background(6), *rounds)))
    victim = [n for n, (_, packet) in enumerate(before) if packet.sport == 5000][10]
    after = hop(before, lambda n, packet: packet.but(src=PUBLIC, sport=packet.sport + 1000 + 2 * (n == victim)))
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    assert got.code != 2, got
    return got.vouches(victim), f"expected its block tampered or unknown; it is {got.word(victim)}: {got}"


main(check)
