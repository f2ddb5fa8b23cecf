"""N2424: a function with `normalize` that clears "don't fragment" and then fragments the packet is accused.

permissions.md: `normalize` may 'Clear "don't fragment"' and "Join and cut fragments", as pf's `no-df` does.
Trigger: the datagrams enter with that flag. Control: they enter without it. The same fragments leave.
"""

# Open: N2424
from files import CONTROL, Packet, hop, main, noise, paced, tag, verify


def check():
    sent = paced(Packet(ident=n + 1, place=0 if CONTROL else 0x4000, data=noise(n, 1400)) for n in range(100))
    before = hop(tag(sent))
    after = hop(before, lambda number, packet: packet.fragments(1200))
    got = verify(hop(after), "--allow", "box=normalize", box=(before, after))
    assert got.verdicts, got
    return bool(got.findings), f"expected no finding on permitted changes; got {got}"


main(check)
