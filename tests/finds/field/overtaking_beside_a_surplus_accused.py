"""H827: without `--entry`, one extra frame makes a packet that only overtook another an injection too.

Trigger: one connection's path is 30 ms longer. Control: both paths are as long.
"""

# Open: H827
from files import CONTROL, MS, Packet, START, main, mixed, noise, tag, verify


def datagram(at):
    return START + at * MS, Packet(sport=41001 if at in (665, 931) else 41000, ident=at + 1, data=noise(at, 30))


def check():
    sent = tag([datagram(at) for at in (0, 500, 665, 904, 931, 967)])
    arrived = [(time + 30 * MS * (CONTROL or packet.sport == 41000), packet) for time, packet in sent]
    got = verify(mixed(arrived, [datagram(250)]), entry=False)
    return sum(got.findings.values()) > 1, f"expected one injection; got {got}"


main(check)
