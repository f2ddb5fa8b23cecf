"""H808: in capture files, a normalizer that gives new IP ids to a stream of like datagrams is accused of dropping
most of all traffic.

witness-guide.md: `normalize` may "Change TCP options such as the MSS, and IP ids", and of lookalikes, "If all
arrive, they are clean". Trigger: 50 heartbeats a second with one payload, beside another UDP connection. All
packets arrive. Control: each heartbeat has a payload of its own. """

# Open: H808
from files import CONTROL, MS, Packet, background, hop, main, mixed, noise, paced, tag, verify


def check():
    beats = [Packet(sport=49200, dport=3784, ident=n + 1, data=noise(n if CONTROL else 0, 24)) for n in range(400)]
    before = hop(tag(mixed(background(8), paced(beats, 20 * MS, 3 * MS))))
    after = hop(before, lambda n, packet: packet.but(ident=int.from_bytes(noise(n, 2), "big")))
    got = verify(hop(after), "--allow", "scrub=normalize", scrub=(before, after))
    return (
        got.code not in (0, 3) or not got.packets.get("clean"),
        f"expected clean blocks and no finding on 1200 honest packets; got {got}",
    )


main(check)
