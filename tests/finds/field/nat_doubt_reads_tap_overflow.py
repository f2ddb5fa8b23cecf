"""H824: when Linux's NAT passes an invalid packet untranslated, the tenant is told that the witness lost packets.

verdicts.md: `tap_overflow` means "The tap in `where` lost packets itself", and the manual's remedy is more CPU. No
tap loses any here. Trigger: three datagrams of a translated connection enter with wrong checksums. Control: none
does. """

# Open: H824
# Shows: by timing
from files import CONTROL, MS, background, hop
from harness import collect, main, observe, send, shell, start


def check():
    start("router", 'allow = ["nat"]')
    shell(
        """nft 'add table ip edge; add chain ip edge post { type nat hook postrouting priority srcnat; }
        add rule ip edge post ip saddr 192.0.2.0/24 masquerade'""",
        True,
    )
    arrived = collect()
    send(
        hop(
            background(7, 4 * MS),
            lambda n, packet: packet.but(check=5) if n in (800, 1000, 1200) and not CONTROL else packet,
        )
    )
    got = observe()
    assert len(arrived) == 1750, len(arrived)
    return (
        "tap_overflow" in got.packets or sum(got.packets.values()) < 1750,
        f"expected verdicts, and none that says tap_overflow; got {got.line}",
    )


main(check)
