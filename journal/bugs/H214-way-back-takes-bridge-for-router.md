# H214: Beside a selective function, a plain link on the way back may lower the TTL and forge Ethernet addresses, and reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** beside the manual's routed, TCP-only IPS, a plain bridge lowers UDP answers' TTL by 7 and forges their Ethernet source. All is `clean`. Forward, the same deed is a `modify`.

**Cause.** On the way back, a stage's link counted as routed if it was for any packet.

**Fix.** It goes by the packet's marks. Where only other packets' links to a step are routed, the keyed bits hold the TTL. N2100 has the case of a function that may make packets.

**Test.** `Answers.H214_*`, and `WayBack.H214_*` for honest traffic. The tester's script passed on the real programs, with and without its trigger (one run each).

**The rest** was [N2100](N2100-link-past-a-sending-function.md), which is mended too.
