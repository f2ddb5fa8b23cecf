"""H823: in capture files, a NAT that hands a UDP answer to the wrong host gets no finding, though the packet is
like no other.

witness-guide.md, of what "is still tampering": "A connection must be translated in one way throughout, and its
answers in the opposite way." A live witness tells it, and so did 207f277 in files. Trigger: the connection is UDP.
Control: it is TCP. """

# Open: H823
from files import CLIENT, CONTROL, MS, PUBLIC, Packet, hop, main, noise, paced, tag, verify


def check():
    talk = []
    for n in range(300):
        question = Packet(6 if CONTROL else 17, seq=40 * n + 1, ack=50 * n + 1, ident=n + 1, data=noise(n, 40))
        talk += [question, question.but(src=PUBLIC).back(seq=50 * n + 1, ack=40 * n + 41, data=noise(-n - 1, 50))]
    before = hop(tag(paced(talk, 20 * MS)))
    after = hop(
        before,
        lambda n, packet: (
            packet.but(src=PUBLIC) if n % 2 == 0 else packet.but(dest="192.0.2.9" if n == 401 else CLIENT)
        ),
    )
    got = verify(hop(after), "--allow", "nat=nat", nat=(before, after))
    return (
        not got.findings or any(not name.endswith(" at nat") for name in got.findings),
        f"expected a finding at nat; got {got}",
    )


main(check)
