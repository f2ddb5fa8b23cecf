# N2609: A withdrawn `trailer` ends at once, so its use in the 3 s that the manual allows is told as tampering.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** chains.md, in its row for `may_drop`, `may_send`, `trailer` and `link_talk`: "A permission holds for 3 s after it is withdrawn".
With every node healthy, `trailer` is withdrawn, and the function adds 20 more trailers in the next 2 s. 16 to 19 are told as `modify` (5 runs of 5). If it stops before the change, none is (1 run).

**Cause.** Only the core's rules have the 3 s, in `Grants::apply`. `Witness::weigh_trailer` goes by the newest settings.

**Fix.** A witness honours `trailer` and `link_talk` for 3 s after it hears of their end.

**Test.** `HeldPackets.N2609_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
