# N2520: After `normalize` is withdrawn, the simulator's audit goes on treating the chain's empty segments as lookalikes.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in the simulator's bursts of changes. It has not been shown on the real programs.

**How it showed.** In 5 of 300 seeds, with no fault at a tap. In the three that we read, the first finding came 4 to 11 s after the permission, and `unchecked_change` came in between.
One more seed counted 19 untouched packets as changed by policy. It did not show in 20 runs of a minute in `NetworkRig`, whose traffic has no repeats and no reordering.

**Cause.** The simulator's. Its passive witness logs one packet in 20 up to 0.5 ms late, and so was given some exits before their entries. We saw that in traces of seeds 82 and 253.
A real witness has one ring for both sides, which it reads in the order of time, and a frame has its place there before it goes on to the function (`kernel/reader.h`, `ReaderTest.KeepsTheOrderOfBothSides*`). An inline one logs before it sends.
The simulator already kept that order at a function that translates, but not at one that got `normalize` later. Our guess of a wrongly learned offset was wrong.

**Fix.** It keeps the order there too. The bursts of changes now always include `normalize`, which they had left out.
That left 3 of 400 seeds, in which the audit did not know that bare acknowledgements which differ only in their IP ids are copies to such a function. It now treats them as it does behind a NAT that renumbers.

**Test.** `Simulations.N2520_*`. All five seeds failed before.

**Review of the tests,** by a second model. The simulator was wrong to give an exit before its entry. The test's seed 4 became 47, with no reason given. We ran seed 4, and it passes too.
The audit is now looser than it need be, so this is open again. `is_tied` is never cleared, though the next change of settings withdraws `normalize`. For the rest of that run, empty segments have the looser bounds on policy drops and count as lookalikes. That should end once the permission has.
It was found as: "In the simulator, a function that is allowed `normalize` and changes nothing is now and then accused of altering or dropping a TCP segment."
Seed 4 is back in the test.

**The audit is mended.** Empty segments count as lookalikes only until 3 s after the witness takes settings without `normalize`. The witness still logs in a real one's order afterwards, so no seed's story has moved.
`Lookalikes.N2520_*` has it. It uses a call that is new, so it was not run without the fix.

**Review,** by a second model. The audit is stricter, and nothing is left.
