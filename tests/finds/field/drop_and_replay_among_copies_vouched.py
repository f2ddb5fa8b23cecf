"""N580: among nothing but identical packets, a link drops one and replays another 3 s later, and both are vouched for.

Control: there is no replay. """

# Open: N580
from files import CONTROL, MS, Packet, hop, main, paced, tag, verify


def check():
    sent = tag(paced([Packet(data=b"keepalive")] * 3000, 2 * MS))
    got = verify(hop(sent, lambda n, packet: [packet] * {600: 0, 2100: 1 if CONTROL else 2}.get(n, 1)))
    assert got.code != 2, got
    return got.vouches(600), f"expected the dropped packet's block tampered or unknown; it is {got.word(600)}: {got}"


main(check)
