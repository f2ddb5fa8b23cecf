"""N2707: in capture files, a NAT is accused for translating a client's ERSPAN, or VXLAN that holds ARP.

Control: it is VXLAN that holds IP.
"""

# Open: N2707
import struct

from files import CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, noise, paced, raw, tag, verify


def erspan(number, packet, session=7, src="10.9.0.1"):
    header = struct.pack(">HHIHHI", 0x1000, 0x88BE, number, 0x1000, session, 0)
    return Packet(47, src, "10.9.0.2", data=header + bytes(packet))


def vxlan(frame):
    return Packet(dport=4789, data=struct.pack(">II", 8 << 24, 5 << 8) + bytes(frame))


def through(outer):
    numbered = [packet.but(ident=n + 1) for n, packet in enumerate(outer)]
    before = hop(tag(mixed(background(4), paced(numbered, 300 * MS, 3 * MS))))
    after = hop(before, lambda n, packet: packet.but(src=PUBLIC))
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    assert got.code != 2, got
    return got.findings


def check():
    own = bytes.fromhex("02005e1000aa")
    head = b"\xff" * 6 + own + bytes.fromhex("0806 0001 0800 0604 0001") + own + raw("10.1.0.1") + bytes(6)
    arp = [head + raw(f"10.1.0.{n + 2}") for n in range(10)]
    ip = [Packet(src="10.1.0.1", dest="10.2.0.1", ident=n, data=noise(-n, 30)) for n in range(10)]
    cases = [map(vxlan, ip)] if CONTROL else [map(erspan, range(10), ip), map(vxlan, arp)]
    found = [through(each) for each in cases]
    return any(found), f"expected no finding; got {found}"


main(check)
