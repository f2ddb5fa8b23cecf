"""H819: in capture files, an honest NAT is accused of every TCP segment that a proxy before it may send.

captures.md: with `--may-send`, a function's own packets "are policy and not tampering"; and the NAT changes only
addresses. Trigger: the proxy opens a TCP connection of its own. Control: it sends as many UDP datagrams. """

# Open: H819
from files import CONTROL, MS, PUBLIC, Packet, background, hop, main, mixed, noise, paced, tag, verify


def check():
    own = [Packet(17 if CONTROL else 6, dport=443, seq=300 * n, ident=n + 1, data=noise(n, 300)) for n in range(200)]
    first = hop(tag(background(4)))
    second = mixed(hop(first), paced(own, 15 * MS, 200 * MS))
    third = hop(second)
    fourth = hop(third, lambda n, packet: packet.but(src=PUBLIC, ttl=63))
    got = verify(hop(fourth), "--may-send", "proxy", "--allow", "edge=nat", proxy=(first, second), edge=(third, fourth))
    return got.code != 0, f"expected exit 0 on honest traffic; got {got}"


main(check)
