"""N2708: in capture files, a function kills a tenant's only ERSPAN packet, and it is clean.

Trigger: it sets the outer TTL to 1, and changes the outer IP id too. Control: it keeps the id.
"""

# Fixed: N2708
import struct

from files import CONTROL, MS, Packet, background, hop, main, mixed, paced, tag, verify


def erspan(number, packet, session=7, src="10.9.0.1"):
    header = struct.pack(">HHIHHI", 0x1000, 0x88BE, number, 0x1000, session, 0)
    return Packet(47, src, "10.9.0.2", data=header + bytes(packet))


def check():
    own = erspan(0, Packet(sport=9, data=b"mirrored"))
    before = hop(tag(mixed(background(4), paced([own], start=1003 * MS))))
    victim = [packet for _, packet in before].index(own)
    after = hop(before, lambda n, packet: packet.but(ttl=1, ident=0 if CONTROL else 5) if n == victim else packet)
    got = verify(hop(after), bridge=(before, after))
    assert got.code != 2, got
    return got.vouches(victim), f"expected its block tampered or unknown; it is {got.word(victim)}: {got}"


main(check)
