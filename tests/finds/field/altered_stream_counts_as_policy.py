"""H833: in capture files, if a function with `nat` and `normalize` alters every segment of a connection, they count
as its policy sends.

witness-guide.md: "One changed payload byte is `modify`". verdicts.md: `policy_sends` are those of a function that
may send, and its resets and errors. Trigger: the captures begin after the connection's handshake. Control: they
hold its SYN. """

# Open: H833
from files import CONTROL, PUBLIC, Packet, SYN, flipped, hop, main, noise, paced, tag, verify


def check():
    opening = [Packet(6, dport=443, seq=999, flags=SYN, ident=9)] * CONTROL
    before = hop(
        tag(
            paced(
                opening
                + [
                    Packet(6, dport=443, seq=1000 + 100 * n, ack=7, ident=n + 10, data=noise(n, 100))
                    for n in range(400)
                ]
            )
        )
    )
    after = hop(before, lambda n, packet: (flipped(packet) if packet.data else packet).but(src=PUBLIC))
    got = verify(hop(after), "--allow", "firewall=nat,normalize", firewall=(before, after))
    sends = sum(verdict["policy_sends"] for verdict in got.verdicts)
    return (
        sends != 0 or sum(got.findings.values()) < 200,
        f"expected findings for 400 altered segments, and no policy sends; got {sends} policy sends, {got}",
    )


main(check)
