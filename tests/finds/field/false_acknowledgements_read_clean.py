"""H821: a function with `normalize` can falsify a connection's acknowledgement numbers, and all reads clean.

witness-guide.md: it may "Shift a connection's sequence numbers by a fixed offset", "Everything else is still
tampering", and a connection is changed "in one way throughout, and its answers in the opposite way". Here no
sequence number is shifted. Trigger: the function adds 5000 to each acknowledgement of the server, and passes the
client's packets unchanged. Control: it takes 5000 off the client's sequence numbers too, which is an honest shift.
"""

# Open: H821
# Shows: by timing
from files import ACK, CONTROL, MS, Packet, SECOND, SERVER, SYN, background, mixed, noise, paced
from harness import collect, forward, main, observe, send, start


def check():
    client = Packet(6, dport=80, seq=700_000, ack=90_000_001)
    server = client.back(seq=90_000_000)
    talk = [client.but(flags=SYN, ack=0), server.but(flags=SYN | ACK, ack=700_001)]
    for n in range(40):
        talk += [
            client.but(seq=700_001 + 100 * n, ident=n + 1, data=noise(n, 100)),
            server.but(seq=90_000_001, ack=700_101 + 100 * n, ident=n + 1),
        ]
    changes = {
        bytes(each): bytes(
            each.but(ack=each.ack + 5000) if each.src == SERVER else each.but(seq=each.seq - 5000 * CONTROL)
        )
        for each in talk
    }
    start("program", 'allow = ["normalize"]')
    forward(lambda frame: changes.get(frame, frame))
    arrived = collect()
    send(mixed(background(9, 4 * MS), paced(talk, 20 * MS, 5 * SECOND)))
    got = observe()
    assert set(changes.values()) <= set(arrived)
    unknown = sum(verdict["packets"] for verdict in got.verdicts if verdict.get("contents") == "unknown")
    if CONTROL:
        return bool(got.findings), f"expected no finding; got {got.line}"
    return (
        not got.findings and unknown < 41,
        f"expected findings, or unknown contents, for 41 falsified packets; got {got.line}",
    )


main(check)
