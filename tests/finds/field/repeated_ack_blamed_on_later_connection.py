"""H828: a function with `nat,normalize` sends one ACK twice, which is told as two deeds on another connection.

Control: it has only `nat`, and keeps the IP ids. """

# Fixed: H828
from files import CONTROL, MS, PUBLIC, Packet, SYN, hop, main, mixed, noise, paced, tag, verify


def connection(number):
    first = Packet(6, sport=42000 + number, dport=443, seq=100_000 * number, ack=7_000 * (number + 1))
    packets = [first.but(flags=SYN, ack=0), first.but(seq=first.seq + 1)]
    packets += [first.but(seq=first.seq + 1 + 300 * n, data=noise((number, n), 300)) for n in range(8)]
    return paced((each.but(ident=10 * number + n) for n, each in enumerate(packets)), start=number * 100 * MS)


def check():
    before = hop(tag(mixed(*map(connection, range(40)))))
    victim = 41

    def translate(number, packet):
        packet = packet.but(src=PUBLIC, sport=packet.sport + 1000)
        if not CONTROL:
            packet = packet.but(ident=int.from_bytes(noise(number, 2), "big"))
        return [packet] * (1 + (number == victim))

    after = hop(before, translate)
    got = verify(hop(after), "--allow", "fw=nat" if CONTROL else "fw=nat,normalize", fw=(before, after))
    assert got.code != 2, got
    port = before[victim][1].sport
    named = {finding.get("src_port", port) for finding in got.all_findings}
    return (
        sum(got.findings.values()) > 1 or not named <= {port, port + 1000},
        f"expected one deed, on the connection from port {port}; got ports {named}: {got}",
    )


main(check)
