# N7101: After a wall clock has gone back, a finding whose block was lost may be dated seconds after its deed.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in seeds 7100000003147 and 7100000027233 of [a sweep](../a-hundred-thousand-seeds.md) of ebd9b0e1. [U13](U13-27-100-000-fresh-simulated.md)'s 73100024990 showed the same.

**How it showed.** A reroute at 10.3 s was told once, and at its hop, but in a stray from 16.2 to 21.2 s.

**Cause.** A checkpoint has the findings of its open blocks. If the tagger then loses its log, the next owner tells them in a stray, from the checkpoint's `open_since`. That was the date of the last verdict, or the present if earlier.
The tagger's clock had gone back by an hour since that verdict, so it was the present.

**Fix.** `open_since` is also no later than the start of any block that has a finding.

**Test.** `Simulations.N7101_*`, while the seeds keep their stories. Both failed without the fix.
