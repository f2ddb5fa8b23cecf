# N3101: For 33 s after a function has lost `may_drop`, its drops in a stream of identical packets get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md gives the withdrawal "No gap", and verdicts.md gives a finding to identical packets that lose one. A probe went five times a second, and a function blocked one while it might. No node failed.
None of the 20 that it dropped 5 to 25 s after the withdrawal got a finding (3 runs of 3). In longer runs the time read `identical_copies`.
If it never had the permission, all were told (1 run). It is a regression: 518afbab told all (2 runs). N2742's entry foresaw this as a cost, but the manual does not have it.

**Cause.** Only read. The core keeps `may_drop` for 33 s, and `Counter::set_rules` begins a stream's count again only when that ends.

**Test.** `tests/finds/history/withdrawn_may_drop_hides_drops_of_copies.py`, which is expected to fail.
