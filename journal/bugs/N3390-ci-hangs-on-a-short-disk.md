# N3390: CI hung in `Access.OnlyAChainsVerifierWritesItsVerdicts` for 25 minutes.

Status: fixed
Class: TEST

**Found by.** CI, on 73ce32a2, in the sanitizers' pass. All other 3,720 tests of that pass were done, and so was `make test`.

**Wrong guesses.** A developer (a model) took it for a race. About 570 runs under the sanitizers on starved cores, and over 130 with nodes paused at random, all passed.
Reading for a deadlock in the supervisor, the event loop and the client of groups found none.

**Cause.** A ledger saves no verdicts while its disk has under 4 GiB free, and says `unavailable`. The test tried that 1,200 times, for 60 s each. It is the only test of that pass which needs a write to succeed.
On a small disk that was nearly full it hung just so, and nine other `Access` tests passed. The machine had 16 GB free, and the two builds take 13. We could not look at CI's disk, so that last step is inferred.

**Fix.** The sanitized programs are linked without PIE, with compressed debug sections, and from thin archives. The test stops at the first `unavailable`, and prints its cause. The manual gives the room that the tests need.

**Test.** On the same small disk the test now fails in 61 s, with "the disks of group 1 have no room for verdicts".

**Review of the tests,** by a second model. The test is stricter: every assertion stays, and a write that is unavailable for 60 s now fails it.
