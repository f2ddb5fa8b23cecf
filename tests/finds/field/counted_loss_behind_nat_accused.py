"""H831: frames that the exit's capture says it lost are told as a link's drops, if a NAT's output was captured
merged.

captures.md, of a capture with "Its own count of lost frames": "That many missing packets are `tap_overflow` ...
They are not drops." Trigger: the NAT's output is captured before its segments are split, and the exit's pcapng
misses 3 frames and says so. Control: the NAT's output is captured split. """

# Open: H831
from files import CONTROL, MS, PUBLIC, Packet, START, US, hop, main, noise, tag, verify, write_pcapng


def check():
    before = hop(
        tag(
            [
                (
                    START + n // 4 * 20 * MS + n % 4 * 20 * US,
                    Packet(6, dport=443, seq=1000 * n, ack=77, ident=n + 1, data=noise(n, 1000)),
                )
                for n in range(600)
            ]
        )
    )
    after = hop(before, lambda n, packet: packet.but(src=PUBLIC, ttl=63))
    merged = [
        (after[n + 3][0], after[n][1].but(data=b"".join(packet.data for _, packet in after[n : n + 4])))
        for n in range(0, 600, 4)
    ]
    write_pcapng("lossy", hop(after, lambda n, packet: None if n in (101, 302, 503) else packet), lost=3)
    got = verify("lossy", "--allow", "nat=nat", nat=(before, after if CONTROL else merged))
    return got.code != 3, f"expected exit 3, with no finding; got {got}"


main(check)
