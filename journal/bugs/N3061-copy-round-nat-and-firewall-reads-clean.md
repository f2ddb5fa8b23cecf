# N3061: A blocked packet that a link copies round both a NAT and the firewall behind it reads as an injection, and its block may be clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** verdicts.md says that a `reroute` "includes a packet that the function blocked", and that no block which may hold the packet is clean. No node failed.
The first link copied 20 packets to the exit, 200 ms after the firewall had blocked them. All read `inject`, and 20 and 19 of their blocks were vouched for (2 runs). With a plain function for the NAT, all were `reroute` (2 runs).
After the chain's first half minute, 1 and 0 were vouched for (2 runs), and in a like run `or` had no `reroute`. `normalize` did as `nat`. 518afbab has it too (2 runs).

**Cause.** Only read. The copy has the name from before the NAT, and the firewall knows the packet only by the later one. `Counter::trace` compares just those. The NAT has let the packet out, so it holds nothing that fits.

**Test.** `tests/finds/history/copy_round_nat_and_firewall_reads_clean.py`, which is expected to fail.
