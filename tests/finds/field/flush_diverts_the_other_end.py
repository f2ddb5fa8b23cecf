"""N2421: with `flush`, a source NAT sends a live connection to a stranger, and the diverted packets read clean.

permissions.md: `flush` lets a function "translate it anew at the same end". This one has only ever changed the source.
Trigger: from packet 500 on, it changes the destination too. Control: it picks another source port instead.
"""

# Open: N2421
from files import CONTROL, PUBLIC, background, hop, main, tag, verify


def check():
    def translate(number, packet):
        packet = packet.but(src=PUBLIC, sport=61000)
        if number < 500:
            return packet
        return packet.but(sport=61001) if CONTROL else packet.but(dest="198.51.100.99")

    before = hop(tag(background(20)))
    after = hop(before, translate)
    got = verify(hop(after), "--allow", "box=nat,flush", box=(before, after))
    assert got.verdicts, got
    if CONTROL:
        return bool(got.findings), f"expected no finding; got {got}"
    vouched = sum(got.vouches(number) for number in range(500, 2000))
    return vouched > 0, f"expected no diverted packet to be vouched for; {vouched} of 1500 are: {got}"


main(check)
