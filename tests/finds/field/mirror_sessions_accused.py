"""N2706: a mirror's own ERSPAN headers are taken for the traffic's, and an honest link is accused.

Trigger: entry and exit are two sessions of one switch, and a third of the traffic is ERSPAN too; or they have one
session number, and the exit's count skips one half way. Control: no such traffic, and no skip.
"""

# Fixed: N2706
import struct

from files import CONTROL, MS, Packet, background, hop, main, mixed, noise, paced, tag, verify


def erspan(number, packet, session=7, src="10.9.0.1"):
    header = struct.pack(">HHIHHI", 0x1000, 0x88BE, number, 0x1000, session, 0)
    return Packet(47, src, "10.9.0.2", data=header + bytes(packet))


def through(traffic, session, skip):
    sent = tag(hop(traffic, erspan))
    got = verify(hop(sent, lambda n, packet: erspan(n + skip * (n >= 200), packet.data[16:], session)))
    assert got.code != 2, got
    return got.findings


def check():
    own = [erspan(n, Packet(sport=9, ident=n, data=noise(-n, 30)), src="10.8.0.1") for n in range(200)]
    found = [
        through(mixed(background(4), paced([] if CONTROL else own, 20 * MS, 3 * MS)), 9, 0),
        through(background(4), 7, 0 if CONTROL else 1),
    ]
    return any(found), f"expected no finding; got {found}"


main(check)
