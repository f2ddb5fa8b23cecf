"""H807: in capture files, a normalizer that gives packets new IP ids is accused of UDP keepalives that run beside a
TCP transfer.

witness-guide.md: `normalize` may "Change TCP options such as the MSS, and IP ids". Trigger: a keepalive each
second, with the same payload and a rising IP id. Control: each has a payload of its own. """

# Open: H807
from files import CONTROL, MS, Packet, SECOND, hop, main, mixed, noise, paced, tag, verify


def check():
    segments = paced(
        Packet(6, dport=443, seq=1000 + 300 * n, ack=77, ident=n + 1, data=noise(n, 300)) for n in range(800)
    )
    keepalives = [Packet(sport=4500, dport=4500, ident=n + 1, data=bytes([n if CONTROL else 255])) for n in range(8)]
    before = hop(tag(mixed(segments, paced(keepalives, SECOND, 3 * MS))))
    after = hop(before, lambda n, packet: packet.but(ident=int.from_bytes(noise(n, 2), "big")))
    got = verify(hop(after), "--allow", "scrub=normalize", scrub=(before, after))
    return (
        got.code not in (0, 3) or not got.packets.get("clean"),
        f"expected clean blocks and no finding on honest traffic; got {got}",
    )


main(check)
