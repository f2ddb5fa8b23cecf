"""H826: in capture files, a firewall that masquerades and gives each TCP connection its own sequence offset is
accused.

witness-guide.md: `normalize` may "Shift a connection's sequence numbers by a fixed offset", and promise 4 is
"Tampered is proven". Trigger: 40 short connections, each with its own offset. SYN-ACKs have the IP id 0, as Linux's
do. Nothing is harmed. Control: the offsets are 0. """

# Open: H826
import random
from files import ACK, CONTROL, FIN, MS, PUBLIC, Packet, SECOND, START, SYN, hop, main, mixed, noise, tag, verify


def exchange(number, begins, chance):
    inside = Packet(6, sport=30000 + number, dport=443)
    outside = inside.but(src=PUBLIC, sport=50000 + number)
    next_of, shift = [chance.getrandbits(30), chance.getrandbits(30)], chance.getrandbits(30) * (not CONTROL)
    steps = [
        (0, SYN, 0),
        (1, SYN | ACK, 0),
        (0, ACK, 0),
        (0, ACK, 80),
        (1, ACK, 200),
        (0, ACK, 0),
        (0, FIN | ACK, 0),
        (1, FIN | ACK, 0),
        (0, ACK, 0),
    ]
    for n, (side, flags, size) in enumerate(steps):
        fields = dict(flags=flags, data=noise((number, n), size), ident=0 if n == 1 else 10 * number + n + 1)
        seq, ack = next_of[side], next_of[1 - side] if flags & ACK else 0
        pair = (
            (outside.back(seq=seq, ack=ack + shift), inside.back(seq=seq, ack=ack))
            if side
            else (inside.but(seq=seq, ack=ack), outside.but(seq=seq + shift, ack=ack))
        )
        next_of[side] += size + bool(flags & (SYN | FIN))
        yield begins + n * 5 * MS, pair[0].but(**fields), pair[1].but(**fields)


def check():
    results = []
    for seed in range(5):
        chance = random.Random(seed)
        rows = mixed(*(exchange(number, START + chance.randrange(6 * SECOND), chance) for number in range(40)))
        before = hop(tag([row[:2] for row in rows]))
        after = hop(before, lambda n, _: rows[n][2])
        results.append(verify(hop(after), "--allow", "firewall=nat,normalize", firewall=(before, after)))
    wrong = [got for got in results if got.code not in (0, 3) or not got.verdicts]
    return (
        bool(wrong),
        f"expected no finding on honest traffic; {len(wrong)} of 5 captures have some; {(wrong or results)[0]}",
    )


main(check)
