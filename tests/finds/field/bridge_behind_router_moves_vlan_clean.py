"""N2702: in capture files, a bridge behind a router moves one connection to another VLAN, and it is clean.

Trigger: the link before the bridge changes the Ethernet addresses. Control: it keeps them.
"""

# Fixed: N2702
import struct

from files import CONTROL, MACS, MS, background, hop, main, mixed, tag, verify


def vlan(number, addresses=MACS, kind=0x8100):
    return addresses + struct.pack(">HH", kind, number)


def check():
    addresses = MACS if CONTROL else bytes.fromhex("02005e100012 02005e100011")
    later = hop(background(1, link=vlan(30), sport=5), delay=2001 * MS)
    sent = tag(mixed(background(6, link=vlan(30)), later))
    before = hop(sent, lambda n, packet: packet.but(link=vlan(30, addresses), ttl=63))
    after = hop(before, lambda n, packet: packet.but(link=vlan(40 if packet.sport == 5 else 30, addresses)))
    victim = [packet.sport for _, packet in sent].index(5)
    got = verify(hop(after), bridge=(before, after))
    assert got.code != 2, got
    return got.vouches(victim), f"expected its block tampered or unknown; it is {got.word(victim)}: {got}"


main(check)
