# N772: in capture files, four connections that a link sends to a strange receiver read clean

Status: open

**Found by.** A tester (a model). The last release has it too.

**How it showed.** A router has one next hop for 100 connections to 10 hosts, and sends four of them to another. Their blocks are clean. With three they are unknown. The bytes that the digest covers were compared, and are whole.

**Cause.** Four hosts that are split over two receivers count as a link that spreads connections, and any choice that it makes twice is then usual.

**Fix.** None. With that rule taken out, the four are unknown. But a router that spreads connections 96 to 4 writes the same files, and N683 needed the rule for a public capture.
So this bug and N778 ask for opposite answers to the same evidence. Only a list of the link's true next hops could part them.

**Test.** Expected to fail: `tests/bugs/captures/few_diverted_connections_clean.py`.

**Cost.** None.

**Proof of a limit, not yet reviewed.** A router that spreads connections over two next hops by a hash, 96 to 4, and a link that sends the same four connections to a stranger, write the same files: the receiver's link address is all that differs from
the entry, and nothing in a capture says whose that is. So no rule can doubt one and not the other, and any threshold only moves the pair. The bytes were compared and are whole, and the packets did reach the next capture.
`verify` now names the habit (`not judged: ... packets have another receiver on the link`), and the manual states the threshold.
