# N3402: If a `drop` for some packets is granted and withdrawn while the exit is cut off or paused, a second of honest packets reads `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 8ab716aa, first in a random run.

**How it showed.** chains.md says that "each log is judged by the settings of its time". The exit was cut off for 12 s. The first of two functions got `drop tcp`, and lost it 5 s later. No packet was harmed.
The 16 to 19 packets of the second after the first change were told as injected on `ids>exit` (2 runs of 2 with a cut, and 3 of 3 with pauses of 12 to 42 s). 73ce32a2 and 518afbab have it too (1 run each).
There was no finding without the second change, with a new key in its place, with a `select` that came and went, or in a chain of one function.

**Cause.** The permission adds a leg, so the second function's logs have another number under version 2, and their old one again under version 3.
The tap said that version 3's log continued version 1's, so the verifier took the first for complete until then.
The tester saw the same on adding a function and taking it out again (1 run). We did not run that.

**Fix.** A log continues another only if the version just before had its leg.

**Cost.** None.

**Test.** `AWitness.N3402_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test checks only what the tap says, where the deleted script checked the verdicts. That is the whole cause, and the script never failed CI, since it showed by timing.
