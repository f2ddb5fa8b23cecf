# N3101: For 33 s after a function has lost `may_drop`, its drops in a stream of identical packets get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md gives the withdrawal "No gap", and verdicts.md gives a finding to identical packets that lose one. A probe went five times a second, and a function blocked one while it might. No node failed.
None of the 20 that it dropped 5 to 25 s after the withdrawal got a finding (3 runs of 3). In longer runs the time read `identical_copies`.
If it never had the permission, all were told (1 run). It is a regression: 518afbab told all (2 runs). N2742's entry foresaw this as a cost, but the manual does not have it.

**Cause.** The core keeps `may_drop` for 33 s, and `Counter::set_rules` begins a stream's count again only when that ends.

**Fix.** That of N3100. The names of blocked packets are no longer in the list that each exit is checked against: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** A blocked copy that comes out can cancel one later drop of its stream, as a lost one can.

**Test.** `Leftovers.N3101_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.
