# One checker for the lab and the simulator

Issue 60 asks that one C++ checker serve both. That is not done. This is what a developer (a model) found on reading them.

| Part | Live runs (`lab/check`) | Simulated time (`lab/rig`) |
|---|---|---|
| What a verdict says: vouched, unknown, a range, the readings that a finding allows | `findings.h` | The same |
| The largest matching | `matching.h` | The same |
| Histograms | `histogram.h` | The same |
| A packet's block | By loose times and the blocks' counts (`block_judging.cc`) | By its exact time (`block_map.cc`) |
| Findings against deeds | One matching of deeds, with the lab's own slips (`deed_match.cc`) | Two matchings of halves (`finding_match.cc`) |
| What excuses a deed | The verdicts' own reasons, and the taps' counters (`accounts.cc`) | The true lapses and restarts (`audit.cc`) |

The benches of the cluster, its faults and the cloud use the first. `Rig` and `simulate` use the second.

**Why they were not joined.** The three parts that differ do so because the truth does. The live checker must allow for times that it knows to 20 ms, and cannot know when a tap was blind.
Under its rules a block that says `tap_blind` excuses itself, so the simulator would lose what [U46](bugs/U46-checkers-keep-excuses-wider-than.md) gained. The audit's rules need facts that no live run has.

**What could still be shared.** The matching of findings to deeds, if the audit turned its acts into `Deed`s. The two tolerate different things ([true-fates.md](true-fates.md)), so that needs a sweep of its own. It was not tried.
