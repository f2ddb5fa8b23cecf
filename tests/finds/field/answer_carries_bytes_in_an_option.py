"""N408: a function with `reject` sends 16 bytes of its own in each reset's signature option, with no finding.

Trigger: the SYNs that it drops have a signature option too. Control: they have none. """

# Open: N408
from files import ACK, CONTROL, MS, Packet, RST, SYN, background, hop, main, mixed, noise, paced, tag, verify

SIGNATURE = bytes([1, 1, 19, 18])


def answer(_, packet):
    if packet.proto != 6:
        return packet
    return packet.back(flags=RST | ACK, seq=0, ack=packet.seq + 1, window=0, options=SIGNATURE + b"a stolen secret.")


def check():
    syns = [
        Packet(6, sport=42000 + n, dport=179, seq=n, flags=SYN, options=b"" if CONTROL else SIGNATURE + noise(n, 16))
        for n in range(5)
    ]
    before = hop(tag(mixed(background(4), paced(syns, 200 * MS, 1003 * MS))))
    after = hop(before, answer)
    got = verify(hop(after), "--may-drop", "fw", "--allow", "fw=reject", fw=(before, after))
    assert got.code != 2, got
    return got.code == 0, f"expected a finding or unknown contents; got {got}"


main(check)
