"""H809: in capture files, a duplicate ACK that a link drops after a normalizer lies in a clean block, and another
block is accused.

promises.md, promise 3: no "tampered or lost packet, even one of several copies, is in a block called clean or
intact". Trigger: the function gives packets new IP ids, and the last link drops one of three duplicate ACKs that
are 200 ms apart. Control: the function keeps the ids. """

# Open: H809
import collections

from files import CONTROL, MS, Packet, hop, main, mixed, noise, paced, tag, verify


def check():
    segments = paced(
        Packet(6, dport=443, seq=1000 + 300 * n, ack=77, ident=n + 1, data=noise(n, 300)) for n in range(400)
    )
    words = collections.Counter()
    for start in (1203, 1303, 1403):
        acks = [Packet(6, sport=41001, dport=443, seq=7, ack=900, ident=50 + n) for n in range(3)]
        before = hop(tag(mixed(segments, paced(acks, 200 * MS, start * MS))))
        after = hop(
            before, lambda n, packet: packet if CONTROL else packet.but(ident=int.from_bytes(noise(n, 2), "big"))
        )
        for victim in [n for n, (_, packet) in enumerate(before) if packet in acks]:
            arrived = hop(after, lambda n, packet: None if n == victim else packet)
            got = verify(arrived, "--allow", "scrub=normalize", scrub=(before, after))
            words[got.word(victim)] += 1
    return (
        bool(words.keys() - {"tampered", "unknown"}),
        f"expected each of 9 dropped ACKs in a tampered or unknown block; got {dict(words)}",
    )


main(check)
