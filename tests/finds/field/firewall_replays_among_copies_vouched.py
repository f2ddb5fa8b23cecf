"""N2704: among nothing but copies, a function that may drop replays one and drops a later one. All is vouched for.

Control: the function may not drop.
"""

# Fixed: N2704
from files import CONTROL, MS, Packet, hop, main, paced, tag, verify


def check():
    before = hop(tag(paced([Packet(data=b"keepalive")] * 600, 20 * MS)))
    after = hop(before, lambda n, packet: [packet] * {100: 2, 400: 0}.get(n, 1))
    got = verify(hop(after), *([] if CONTROL else ["--may-drop", "firewall"]), firewall=(before, after))
    assert got.code != 2, got
    return got.code == 0, f"expected a finding or unknown blocks; got {got}"


main(check)
