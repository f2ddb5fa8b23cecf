"""N2700: in capture files, a function with `nat` sends one packet of a tunnel to a stranger, and it is clean.

Trigger: the 400 packets are GRE. Control: they are IP-in-IP.
"""

# Fixed: N2700
from files import CONTROL, Packet, hop, main, noise, paced, tag, verify


def check():
    inner = [Packet(src="10.1.0.1", dest="10.2.0.1", ident=n, data=noise(n, 30)).ip() for n in range(400)]
    proto, header = (4, b"") if CONTROL else (47, b"\0\0\x08\0")
    before = hop(tag(paced(Packet(proto, ident=n + 1, data=header + each) for n, each in enumerate(inner))))
    after = hop(before, lambda n, packet: packet.but(dest="203.0.113.99") if n == 200 else packet)
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    assert got.code != 2, got
    return got.vouches(200), f"expected its block tampered or unknown; it is {got.word(200)}: {got}"


main(check)
