"""H830: a headers-only capture behind a firewall that shifts sequence numbers has the firewall and the next link
accused.

captures.md: with "a snap length at a `nat` or `normalize` function that an earlier capture lacks", "What the
function changed cannot be tied to what it was given, so it is `not_captured`." Trigger: the capture of the
function's output keeps 128 bytes of each frame. Control: it keeps all. """

# Open: H830
from files import CONTROL, MS, Packet, background, hop, main, mixed, noise, paced, tag, verify, write_pcap


def check():
    segments = paced(
        Packet(6, dport=443, seq=1000 + 1000 * n, ack=77, ident=n + 1, data=noise(n, 1000)) for n in range(400)
    )
    before = hop(tag(mixed(segments, background(4, 50 * MS))))
    after = hop(before, lambda n, packet: packet.but(seq=packet.seq + 4321))
    write_pcap("headers", after, snap=262144 if CONTROL else 128)
    got = verify(hop(after), "--allow", "firewall=normalize", firewall=(before, "headers"))
    return got.code not in (0, 3) or not got.verdicts, f"expected verdicts and no finding on honest traffic; got {got}"


main(check)
