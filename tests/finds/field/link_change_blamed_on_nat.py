"""H805: in capture files, a TCP segment that a link alters before a NAT is also told as the NAT's deed.

promises.md, promise 4: no deed is told twice, or at a wrong hop.
Trigger: the first link changes a byte of one segment, and an honest NAT translates it like the rest.
Control: the link after the NAT makes the same change.
"""

# Open: H805
from files import CONTROL, PUBLIC, Packet, flipped, hop, main, noise, paced, tag, verify


def check():
    wrong = []
    for victim in (40, 120, 200, 280):
        sent = tag(
            paced(Packet(6, dport=443, seq=1000 + 300 * n, ack=77, ident=n + 1, data=noise(n, 300)) for n in range(300))
        )

        def harm(n, packet):
            return flipped(packet) if n == victim else packet

        before = hop(sent) if CONTROL else hop(sent, harm)
        after = hop(before, lambda n, packet: packet.but(src=PUBLIC, sport=61000, ttl=63))
        got = verify(hop(after, harm) if CONTROL else hop(after), "--allow", "nat=nat", nat=(before, after))
        expected = {"modify at nat>exit" if CONTROL else "modify at tagger>nat": 1}
        wrong += [got] * (got.findings != expected)
    return bool(wrong), f"expected {expected}; {len(wrong)} of 4 runs differ; {(wrong or [got])[0]}"


main(check)
