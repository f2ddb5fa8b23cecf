"""N772: a router has one next hop for 100 connections, but sends 20 of them to a stranger, and they read clean.

Control: it does so with 3. """

# Open: N772
from files import CONTROL, MACS, MS, Packet, hop, main, noise, paced, tag, verify


def check():
    packets = (
        Packet(dest=f"198.51.100.{n % 10}", sport=2000 + n % 100, ident=n, data=noise(n, 40)) for n in range(4000)
    )
    diverted = 3 if CONTROL else 20
    sent = tag(paced(packets, 2 * MS))
    got = verify(hop(sent, lambda n, packet: packet.but(link=bytes([2, 0, 0, 0, 0, n % 100 < diverted]) + MACS[6:])))
    assert got.code != 2, got
    return got.vouches(2000), f"expected a diverted packet's block unknown; it is {got.word(2000)}: {got}"


main(check)
