# N3100: If two taps restart soon after a function has lost `may_drop`, its forgeries get no finding until 33 s after the withdrawal.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** By verdicts.md, taps that were down excuse extra packets for 3 s more, unless their function has `may_drop`. A function lost that, and 7 s later its witness and the tagger restarted.
None of 20 packets that it forged 8 to 18 s after the restart got a finding (3 runs of 3). In a longer run they read `late_or_injected`, and altered packets read `drop`.
If it never had the permission, all were told (1 run). It is a regression: 518afbab told all (2 runs).

**Cause.** For N2742 the core keeps `may_drop` for 33 s. `Counter::expect_any` does not ask `without_drops`, so what entered in the gap counts as possibly held.

**Fix.** The permission ends after 3 s again, and the core keeps only the names of what was blocked: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** A restart in those 3 s still counts as under `may_drop`.

**Test.** `Leftovers.N3100_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.
