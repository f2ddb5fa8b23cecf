"""H829: in capture files, a firewall with `nat` and `normalize` can falsify one SYN-ACK's sequence number, and
`verify` exits 0.

witness-guide.md, of what "is still tampering": "No segment of a shifted connection may keep its numbers, but for a
reset." Trigger: of 40 connections, one has 777 added to its SYN-ACK's number and to no other packet's, which breaks
it. Control: that connection is the only one. """

# Open: H829
from files import ACK, CONTROL, MS, PUBLIC, Packet, SYN, background, hop, main, mixed, noise, paced, tag, verify


def exchange(number):
    inside = Packet(6, sport=30000 + number, dport=443)
    outside = inside.but(src=PUBLIC, sport=50000 + number)
    next_of = [1_000_003 * (number + 1), 7_000_019 * (number + 1)]
    for n, (side, flags, size) in enumerate(
        [(0, SYN, 0), (1, SYN | ACK, 0), (0, ACK, 0), (0, ACK, 80), (1, ACK, 200), (1, ACK, 200), (0, ACK, 0)]
    ):
        fields = dict(
            seq=next_of[side],
            ack=next_of[1 - side] * (n > 0),
            flags=flags,
            data=noise((number, n), size),
            ident=0 if n == 1 else 10 * number + n + 1,
        )
        enters, leaves = (
            each.but(**fields) for each in ((outside.back(), inside.back()) if side else (inside, outside))
        )
        if flags & SYN:
            enters, leaves = enters.but(options=b"\2\4\5\xb4"), leaves.but(options=b"\2\4\5\x50")
        next_of[side] += size + (n < 2)
        yield enters, leaves.but(seq=leaves.seq + 777 * (number == 33 and n == 1))


def check():
    pairs = [pair for number in ([33] if CONTROL else range(40)) for pair in exchange(number)]
    changes = dict(pairs)
    before = hop(tag(mixed(background(8), paced(changes, 20 * MS, (4623 if CONTROL else 3) * MS))))
    after = hop(before, lambda n, packet: changes.get(packet, packet))
    got = verify(hop(after), "--allow", "firewall=nat,normalize", firewall=(before, after))
    return got.code not in (1, 3), f"expected a finding, or a block of unknown contents; got {got}"


main(check)
