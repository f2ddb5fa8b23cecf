# H1007: A lying tap can make a verifier read past the end of a vector, as the fuzzer shows.

Status: fixed
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Target `lies`, input `bytes.fromhex("0104fd090a0c7c7c83ff01fcf5bf0200")`, with H1008 mended first. `Assertion '__n < this->size()' failed` in `Rebuilder::find_by_sum` (src/verify/recover/rebuilder.cc).
From reading: if `run.passed()` is 0, line 209 takes `term(place + 1)`, one past the end of `below`. A release build does not check that. Proposed fix: return early for a run that passed nothing.

**What we did.** A run that passed nothing has no place below, so none is sought.

**Test.** `LyingTapSeeds.H1007_*`, which shows it only under the sanitizers.
