"""N2710: a bridge turns one frame's 802.1Q tag into an 802.1ad tag of the same number, and it is clean.

Control: it changes the number instead.
"""

# Fixed: N2710
import struct

from files import CONTROL, MACS, background, hop, main, tag, verify


def vlan(number, addresses=MACS, kind=0x8100):
    return addresses + struct.pack(">HH", kind, number)


def check():
    other = vlan(40) if CONTROL else vlan(30, kind=0x88A8)
    before = hop(tag(background(4, link=vlan(30))))
    after = hop(before, lambda n, packet: packet.but(link=other) if n == 200 else packet)
    got = verify(hop(after), bridge=(before, after))
    assert got.code != 2, got
    return got.vouches(200), f"expected its block tampered or unknown; it is {got.word(200)}: {got}"


main(check)
