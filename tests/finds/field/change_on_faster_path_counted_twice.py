"""H825: in capture files, one altered packet counts as a drop and an injection if its connection's path is a few
milliseconds faster.

verdicts.md: "no packet is counted twice, unless its address or port was changed", and "A drop and an injection in
one connection, on one hop and within its limit, read as one modification." Trigger: a link takes 10 ms for a busy
connection and none for a quiet one, one of whose packets it alters. Control: 10 ms for both. """

# Open: H825
from files import CONTROL, MS, Packet, background, flipped, main, mixed, noise, paced, tag, verify


def check():
    quiet = [Packet(sport=41009, ident=n + 1, data=noise(-n, 30)) for n in range(8)]
    sent = tag(mixed(background(4), paced(quiet, 500 * MS, 103 * MS)))
    got = verify(
        mixed(
            [
                (time + 10 * MS * (CONTROL or packet not in quiet), flipped(packet) if packet == quiet[3] else packet)
                for time, packet in sent
            ]
        )
    )
    return sum(got.findings.values()) != 1, f"expected findings that count 1 packet; got {got}"


main(check)
