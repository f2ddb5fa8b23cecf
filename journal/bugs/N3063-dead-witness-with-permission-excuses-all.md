# N3063: While the witness of a selective function with `trailer` or `reject` is down, injections on the link that goes past it get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** It is what is left of N2804: trouble must excuse "none that the selectors send another way". The function got only TCP, and was allowed `trailer`. While its witness was down, a link injected 20 UDP packets.
None got a finding (2 runs). Without the permission, all did (1 run). `reject` did as `trailer`, and the time read `tap_blind` (1 run). 518afbab has it too (1 run).

**Cause.** Only read. `makers_` goes by `Rules::may_answer`, which any permission but `retag` sets. Neither of these lets a function make UDP.

**Test.** `tests/finds/history/dead_witness_with_permission_excuses_all.py`, which is expected to fail.
