"""H802: Linux's own NAT is accused when two hosts behind it ask one server for the time by ICMP.

witness-guide.md: `nat` lets a function "Change addresses, ports and a ping's id", and promise 4 is "Tampered is
proven". Here the NAT changes nothing but addresses. It tells the two hosts' answers apart by their ids, and the
witness does not. Trigger: ICMP types 13 and 14. Control: the same messages as types 8 and 0. """

# Open: H802
# Shows: by timing
import collections

from files import CONTROL, MS, PUBLIC, Packet, SECOND, SERVER, background, mixed, noise, paced
from harness import collect, main, observe, send, shell, start


def check():
    start("router", 'allow = ["nat"]')
    shell(
        """nft 'add table ip edge; add chain ip edge post { type nat hook postrouting priority srcnat; }
        add rule ip edge post ip saddr 192.0.2.0/24 masquerade'""",
        True,
    )
    ask, answer = (8, 0) if CONTROL else (13, 14)
    talk = []
    for turn in range(10):
        hosts, times = {"192.0.2.61": 6100, "192.0.2.62": 6200}, noise(turn, 12)
        talk += [Packet(1, host, SERVER, ask << 8, own, times, own + turn, seq=turn) for host, own in hosts.items()]
        talk += [
            Packet(1, SERVER, PUBLIC, answer << 8, own, times, own + 50 + turn, seq=turn) for own in hosts.values()
        ]
    arrived = collect()
    send(mixed(background(6, 4 * MS), paced(talk, 100 * MS, SECOND)))
    got = observe()
    answered = collections.Counter(frame[33] for frame in arrived if frame[23] == 1 and frame[34] == answer)
    assert len(arrived) == 1540 and answered == {61: 10, 62: 10}, (len(arrived), answered)
    return (
        bool(got.findings) or sum(got.packets.values()) < 1540,
        f"expected verdicts and no finding on 1540 honest packets; got {got.line}",
    )


main(check)
