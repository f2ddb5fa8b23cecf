"""H810: in capture files, a duplicate ACK that a link drops before a normalizer is told as that function's drop and
reroute.

promises.md, promise 4: a deed's true kind and hop are stated or in the finding's `or` list, and it is not told
twice. Trigger: the first link drops the first of three duplicate ACKs, and the function gives packets new IP ids.
Control: the function keeps the ids. """

# Open: H810
from files import CONTROL, MS, Packet, US, background, hop, main, mixed, noise, paced, tag, verify


def check():
    acks = [Packet(6, dport=443, seq=7, ack=900, ident=50 + n) for n in range(3)]
    before = hop(
        tag(mixed(background(3), paced(acks, 50 * US, 1303 * MS))),
        lambda n, packet: None if packet == acks[0] else packet,
    )
    after = hop(before, lambda n, packet: packet if CONTROL else packet.but(ident=int.from_bytes(noise(n, 2), "big")))
    got = verify(hop(after), "--allow", "scrub=normalize", scrub=(before, after))
    is_wrong = (
        got.code not in (1, 3)
        or sum(got.findings.values()) > 1
        or any("drop at tagger>scrub" not in each for each in got.readings())
    )
    return is_wrong, f"expected 1 drop at tagger>scrub; got {got}"


main(check)
