# N3061: A blocked packet that a link copies round both a NAT and the firewall behind it reads as an injection, and its block may be clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** verdicts.md says that a `reroute` "includes a packet that the function blocked", and that no block which may hold the packet is clean. No node failed.
The first link copied 20 packets to the exit, 200 ms after the firewall had blocked them. All read `inject`, and 20 and 19 of their blocks were vouched for (2 runs). With a plain function for the NAT, all were `reroute` (2 runs).
After the chain's first half minute, 1 and 0 were vouched for (2 runs), and in a like run `or` had no `reroute`. `normalize` did as `nat`. 518afbab has it too (2 runs).

**Cause.** The copy has the name from before the NAT, and the firewall knows the packet only by the later one. The NAT has let the packet out, so it holds nothing that fits.

**Fix.** The core keeps the digest with which each undecided packet entered a function that rewrites. An extra packet is compared with those too. A firewall recalls them for what it has blocked, so a late copy is still a `reroute`.
This replaces the 32 bits that were kept for functions with several instances, which a new key did not rename.

**Cost.** Only behind such a function: 8 bytes for each undecided packet, and a second name for each blocked one. In a tick with extra packets, each packet inside a later hop is followed up the chain.
Checkpoints no longer hold a label for any sighting but a tagger's.

**Test.** `OtherWays.N3061_*`, with retries, a save and a new key. The tester's script passed on the real programs (2 runs). We saw the test fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.
