"""N2423: an honest firewall that randomizes sequence numbers is accused if it blocks a capture's first SYNs.

promises.md, promise 4: "Tampered is proven".
Trigger: two SYNs that it blocks come 1.4 s and 0.7 s before the first connection. Control: they are not sent.
"""

# Fixed: N2423
from files import ACK, CLIENT, CONTROL, MS, Packet, SYN, hop, main, noise, paced, tag, verify


def check():
    timed = []
    for k in range(2 * CONTROL, 8):
        client = Packet(6, sport=2000 + k, dport=80, seq=k * 1_000_003 + 8, ack=k * 7_000_003 + 10)
        server = client.back(seq=client.ack, ack=client.seq)
        talk = [client.but(flags=SYN, seq=client.seq - 1, ack=0), server.but(flags=SYN | ACK, seq=server.seq - 1)]
        for n in range(5):
            talk += [
                client.but(seq=client.seq + 100 * n, ident=n + 1, data=noise((k, n), 100)),
                server.but(ack=server.ack + 100 * (n + 1), ident=n + 1),
            ]
        timed += paced(talk[:1] if k < 2 else talk, MS, k * 700 * MS)

    def firewall(number, packet):
        if packet.sport in (2000, 2001):
            return None
        offset, packet = (packet.sport + packet.dport) * 991, packet.but(ident=number * 77 + 500)
        return packet.but(seq=packet.seq + offset) if packet.src == CLIENT else packet.but(ack=packet.ack - offset)

    before = hop(tag(timed))
    after = hop(before, firewall)
    got = verify(hop(after), "--allow", "box=normalize", "--may-drop", "box", box=(before, after))
    assert got.verdicts, got
    return bool(got.findings), f"expected no finding on honest traffic; got {got}"


main(check)
