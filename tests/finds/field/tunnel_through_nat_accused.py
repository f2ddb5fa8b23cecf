"""H820: in capture files, a NAT that translates the outer header of a client's own tunnel is accused, and so is the
next link.

witness-guide.md: `nat` may "Change addresses, ports and a ping's id". Nothing inside the tunnel changes here.
Trigger: ten of 410 packets are GRE. Control: they are IP-in-IP. """

# Open: H820
from files import CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, noise, paced, tag, verify


def check():
    inner = [Packet(src="10.1.0.1", dest="10.2.0.1", ident=n, data=noise(-n, 30)).ip() for n in range(10)]
    outer = [
        Packet(4 if CONTROL else 47, ident=n + 1, data=(b"" if CONTROL else b"\0\0\x08\0") + each)
        for n, each in enumerate(inner)
    ]
    before = hop(tag(mixed(background(4), paced(outer, 300 * MS, 3 * MS))))
    after = hop(before, lambda n, packet: packet.but(src=PUBLIC, ttl=63))
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    return (
        got.code not in (0, 3) or not got.packets.get("clean"),
        f"expected clean blocks and no finding on honest traffic; got {got}",
    )


main(check)
