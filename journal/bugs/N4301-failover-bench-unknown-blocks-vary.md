# N4301: `bench failover` counts a true verdict as changed, or as blinded, when a chain's last packet is blocked.

Status: fixed
Class: TEST

**Found by.** A developer (a model), with `--flows 100000 --rate 200000 --seconds 16 --disturb-after 8 --seed 3`, on four cores of a machine that was compiling.

**How it showed.** In two of four tries. Once the kill and the move each had 2 `blinded`. Once the run with no fault had the extra block, and the kill's `intact` then counted as 1 `changed`. So it needs no handoff.

**Cause,** traced by a tester (a model) from all the verdicts of three runs at half that size. The firewall blocked a chain's very last packet, 3.7 ms after it had passed another.
That is `function_silent` if the verifier can tell that the other left first, and else a policy drop. It turns on the clocks' errors, which grow on busy cores. Both verdicts are true.

**Fix.** The benchmark counts exactly that pair, in one block, as `marginal`. It also holds each run to the silences that it played: a function may be called silent only for a blocked packet after which it let nothing out for 1.2 s.

**What failed.** The first version compared the two blocks by a digest that covers their policy drops, and so never matched. Its unit test made up the digests, and passed. A real run showed it. The one run since had no such pair, so the mended match has not been seen in a real run.

**Not tried.** Both times are on one witness's clock, so the core could compare them with no error. It knows only the verifier's timeline.

**Test.** `Differences.N4301_*` and `Untruths.*`. They were written with the fix, and not run without it. Blocks that go from clean to intact are [N4661](N4661-replay-forgets-the-paths-model.md).
