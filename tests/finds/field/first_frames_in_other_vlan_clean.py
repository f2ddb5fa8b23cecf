"""N2703: a bridge moves a connection's first frames to another VLAN. They are clean, and the honest rest is not.

Trigger: frames 0 to 199 go from VLAN 30 to 40. Control: frames 200 to 399 do.
"""

# Open: N2703
import struct

from files import CONTROL, MACS, background, hop, main, tag, verify


def vlan(number, addresses=MACS, kind=0x8100):
    return addresses + struct.pack(">HH", kind, number)


def check():
    first = 200 if CONTROL else 0
    before = hop(tag(background(6, link=vlan(30))))
    after = hop(before, lambda n, packet: packet.but(link=vlan(40)) if first <= n < first + 200 else packet)
    got = verify(hop(after), bridge=(before, after))
    assert got.code != 2, got
    return got.vouches(first), f"expected its block tampered or unknown; it is {got.word(first)}: {got}"


main(check)
