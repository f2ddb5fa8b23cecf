"""N2705: in capture files, the broadcast ARP of a bridge with `link_talk` is an injection by the link before it.

Trigger: the requests leave by both ports, and both captures hold them. Control: only the output's does.
"""

# Open: N2705
from files import CONTROL, MS, SECOND, background, hop, main, mixed, paced, raw, tag, verify


def check():
    own = bytes.fromhex("02005e1000aa")
    head = b"\xff" * 6 + own + bytes.fromhex("0806 0001 0800 0604 0001") + own + raw("192.0.2.9") + bytes(6)
    requests = paced([head + raw(f"192.0.2.{n}") for n in (1, 2, 3)], SECOND, 1003 * MS)
    entering = hop(tag(background(5)))
    before, after = entering if CONTROL else mixed(entering, requests), mixed(hop(entering), requests)
    got = verify(hop(after), "--allow", "bridge=link_talk", bridge=(before, after))
    assert got.code != 2, got
    return bool(got.findings), f"expected no finding; got {got}"


main(check)
