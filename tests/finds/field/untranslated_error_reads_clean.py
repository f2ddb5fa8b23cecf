"""H822: an ICMP error that a NAT fails to translate back reads clean, though it never reaches the connection's
sender.

witness-guide.md: a connection's answers must be translated "in the opposite way", and a packet that "Leaves as it
entered, though its connection was translated in either direction" is `unverifiable` with unknown contents. Trigger:
the NAT passes five "fragmentation needed" errors about a live connection unchanged. Control: it translates them.
"""

# Open: H822
# Shows: by timing
from files import CLIENT, CONTROL, MS, PUBLIC, Packet, SECOND, background, mixed, noise, paced
from harness import collect, forward, main, observe, send, start


def check():
    talk, changes = [], {}
    for n in range(50):
        segment = Packet(6, dport=80, seq=700_001 + 100 * n, ack=5, ident=n + 1, data=noise(n, 100))
        translated = segment.but(src=PUBLIC, sport=61000)
        talk.append(segment)
        changes[bytes(segment)] = bytes(translated)
        if n % 10 == 9:
            error = Packet(1, "203.0.113.77", PUBLIC, 3 << 8 | 4, 0, translated.ip()[:68], 900 + n, seq=1200)
            talk.append(error)
            changes[bytes(error)] = bytes(error.but(dest=CLIENT, data=segment.ip()[:68]) if CONTROL else error)
    start("program", 'allow = ["nat"]')
    forward(lambda frame: changes.get(frame, frame))
    arrived = collect()
    send(mixed(background(9, 4 * MS), paced(talk, 30 * MS, 5 * SECOND)))
    got = observe()
    assert set(changes.values()) <= set(arrived)
    unknown = sum(verdict["packets"] for verdict in got.verdicts if verdict.get("contents") == "unknown")
    if CONTROL:
        return bool(got.findings), f"expected no finding; got {got.line}"
    return (
        not got.findings and unknown < 5,
        f"expected findings, or unknown contents, for 5 untranslated errors; got {got.line}",
    )


main(check)
