# N3204: After its edge server's restart, a chain of one function gets no finding for the whole outage if the new verifier's wall clock is 1 s ahead of the last one's.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** The promises hold when clocks drift or step, and a tap's trouble excuses only what it can explain. The tagger, the exit and the verifier were down from 2 to 14 s, and the verifier came back 1 s fast, as after a reboot it may.
None of 20 packets that the function dropped from 6 to 10 s got a finding (2 runs of 2), though its witness never failed. With a right clock all were told (1 run). It is a regression: 518afbab told all 20 (1 run).
In three more runs the verifier or the spare was 1 s fast, and logged that a clock "has stood still". Drops and injections of the whole outage were untold. A spare that was 0.1 s fast did no harm (1 run).

**Cause.** `lags_walls` in `ClockNote::recall`. If only one tap has not restarted, its clock is compared with the two verifiers' wall clocks, and their difference passes for a standstill. All the backlog is then blind, and not only that second.
[N595](N595-short-standstill-missed.md)'s second fix names this cost. The manual and the known issues do not.

**Fix.** By a developer (a model). The last clock has not stood still if it agrees with the ledger's. A claim already says how long ago the mark was saved, and neither the mark's date nor the note's is later than that saving.
The mark and the note must then be by the same wall clock, so the first verdicts after a step forward are saved with a checkpoint.

| Option | Verdict |
|---|---|
| Undo that part of N595's fix | A standstill of any length would again accuse the function. |
| Excuse only what fits in the difference | Nothing says when the standstill was, so any 3 s of drops would fit. |
| Ask the lone tap's wall clock | It stands still with the other. |
| Have the ledger date each checkpoint | Exact, but a new stored field. |
| **The ledger's age of the mark** | No new field. |

**What failed.** The ledger's clock with no such checkpoint. If the edge server's clock had stepped since the last one, the outage was still excused (4 of the test's 6 cases).
And the first version let any ledger that was not ahead clear the clock. A reviewer (a model) saw that one that had been down would so hide a long standstill, and accuse a function. It must now be within 2 s.

**Cost.** One checkpoint for each step. The mark's date trails its saving by the time that a verdict takes, so a lone clock's standstill that is shorter than that is missed. So is one within 2 s of the time that the ledger lost. Both are part of N595.
Where the ledger cannot help, the walls alone still decide: [N3381](N3381-fast-clock-and-ledger-down.md).

**Test.** `Sleeps.N3204_AFast*` failed without the fix, `Sleeps.N3204_NorIf*` failed with its first version, and `Sleeps.N595_OneAccusesNobody*` still passes with its standstill of 0.5 s. `ClockNote.N3204_*` was written after the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's outage, with six kinds of step. The tests of a power cut now clear the mark's age, which the rig did not have before, so they play what they did.
