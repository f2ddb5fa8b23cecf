# N772: in capture files, four connections that a link sends to a strange receiver read clean

Status: open

**Found by.** A tester (a model). The last release has it too.

**How it showed.** A router has one next hop for 100 connections to 10 hosts, and sends four of them to another. Their blocks are clean. With three they are unknown. The bytes that the digest covers were compared, and are whole.

**Cause.** Four hosts that are split over two receivers count as a link that spreads connections, and any choice that it makes twice is then usual.

**Fix.** None. With that rule taken out, the four are unknown. But a router that spreads connections 96 to 4 writes the same files, and N683 needed the rule for a public capture.
So this bug and N778 ask for opposite answers to the same evidence. Only a list of the link's true next hops could part them.

**Test.** Expected to fail: `tests/bugs/captures/few_diverted_connections_clean.py`.

**Cost.** None.
