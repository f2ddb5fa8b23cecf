"""H827: without `--entry`, a packet that overtakes another connection's by 3 ms on the first link is told as an
injection.

captures.md: without `--entry`, a packet on the first link "is an injection only if it is one too many and came when
nothing was sent". Trigger: six packets are sent and six arrive, but one connection's path is 30 ms longer. Control:
both paths are as long. """

# Open: H827
from files import CONTROL, MS, Packet, START, main, mixed, noise, tag, verify


def check():
    sent = tag(
        [
            (START + at * MS, Packet(sport=41001 if at in (665, 931) else 41000, ident=at + 1, data=noise(at, 30)))
            for at in (0, 500, 665, 904, 931, 967)
        ]
    )
    got = verify(
        mixed([(time + 30 * MS * (CONTROL or packet.sport == 41000), packet) for time, packet in sent]), entry=False
    )
    return got.code not in (0, 3) or not got.verdicts, f"expected verdicts and no finding on honest traffic; got {got}"


main(check)
