"""H816: in capture files, the ARP of a function that has `link_talk` or `--may-send` reads as the last link's
injection.

witness-guide.md: `link_talk` lets a function "Send ARP ... of its own. They count in `policy_sends`." captures.md:
with `--may-send`, "its own packets, are policy and not tampering". Trigger: a bridging firewall asks for three
neighbours' addresses. Control: with `--may-send`, it sends three UDP datagrams. """

# Open: H816
from files import CONTROL, MS, Packet, SECOND, background, hop, main, mixed, paced, raw, tag, verify


def check():
    own = bytes.fromhex("02005e1000aa")
    asked = [
        (
            Packet(sport=9, ident=n, data=b"own")
            if CONTROL
            else b"\xff" * 6
            + own
            + bytes.fromhex("0806 0001 0800 0604 0001")
            + own
            + raw("192.0.2.99")
            + bytes(6)
            + raw(f"192.0.2.{n}")
        )
        for n in (1, 2, 3)
    ]
    before = hop(tag(background(5)))
    after = mixed(hop(before), paced(asked, SECOND, 1003 * MS))
    grants = [("--may-send", "bridge")] + [("--allow", "bridge=link_talk")] * (not CONTROL)
    results = {" ".join(grant): verify(hop(after), *grant, bridge=(before, after)) for grant in grants}
    return any(got.code != 0 for got in results.values()), "expected exit 0; got " + "; ".join(
        f"{name}: {got}" for name, got in results.items()
    )


main(check)
