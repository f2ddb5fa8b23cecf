"""H801: a NAT with `flush` whose rule comes after a connection's first packets is accused of every later packet.

networks.md, of `nat` and `flush`: "A packet that leaves in a new way, or untranslated, is `unverifiable` and no
finding." Trigger: a client sends to a service address for 2 s before Linux gets the rule that maps it to a backend.
Control: the rule is there from the start. """

# Open: H801
# Shows: by timing
from files import CONTROL, MS, SECOND, SERVER, background, mixed, paced, raw
from harness import collect, main, observe, send, shell, start

BACKEND = "198.51.100.201"


def add_rule():
    shell(
        f"""nft 'add table ip service; add chain ip service pre {{ type nat hook prerouting priority dstnat; }}
        add rule ip service pre ip daddr {SERVER} udp dport 7000 dnat to {BACKEND}:7100'""",
        True,
    )


def check():
    start("router", 'allow = ["nat", "flush"]')
    if CONTROL:
        add_rule()
    arrived = collect()
    send(mixed(background(7, 4 * MS), [] if CONTROL else paced([add_rule], start=2 * SECOND)))
    got = observe()
    translated = sum(frame[30:34] == raw(BACKEND) for frame in arrived)
    assert len(arrived) == 1750 and translated > 1000, (len(arrived), translated)
    return (
        bool(got.findings) or sum(got.packets.values()) < 1750,
        f"expected verdicts and no finding on 1750 honest packets; got {got.line}",
    )


main(check)
