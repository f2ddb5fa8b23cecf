"""N2709: once the true next hop is named, a link may send one host's packets to a stranger, and they are clean.

Trigger: `--receiver` names the next hop of the other 19 hosts. Control: none is named.
"""

# Fixed: N2709
from files import CONTROL, Packet, hop, main, noise, paced, tag, verify


def check():
    true, stranger = (bytes.fromhex(f"02005e1000{last} 02005e100011") for last in ("12", "ee"))
    sent = tag(paced(Packet(dest=f"198.51.100.{n % 20 + 1}", ident=n, data=noise(n, 40)) for n in range(800)))
    arrived = hop(sent, lambda n, packet: packet.but(link=true if n % 20 else stranger, ttl=63))
    got = verify(arrived, *([] if CONTROL else ["--receiver", "02:00:5e:10:00:12"]))
    assert got.code != 2, got
    return got.vouches(400), f"expected its block tampered or unknown; it is {got.word(400)}: {got}"


main(check)
