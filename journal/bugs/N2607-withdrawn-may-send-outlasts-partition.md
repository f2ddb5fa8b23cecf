# N2607: If `may_send` is withdrawn while a chain's taps and verifier are cut off, the function's forgeries pass as policy until the cut ends.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** chains.md says "A permission holds for 3 s after it is withdrawn", and "No block is clean while a tap is cut off from the cluster and lacks the new settings".
The chain's taps and the verifiers are cut off for 12 s. After 2 s `may_send` is withdrawn; the command exits 1, and the change stands. From 5 to 8 s later the function forges 30 packets.
All 30 count as `policy_sends` in blocks with no doubt of contents (5 runs of 5). Without the cut all 30 are told (1 run). It is a regression: 27175e74 passed none as policy (1 run).

**Cause.** `ends_the_last` in `Grants::apply` ends a permission 3 s after a tap or the verifier first heard, whatever the change's date. That avoids accusing, but the time in between is vouched for.
N2604 is the same at a permission's start. N2600 is about the permissions that a witness applies itself.

**Fix.** If the earliest and the latest time of a withdrawal are over 2 s apart, what only the permission allows between them reads `settings_changed`. It gets no finding, since a single wall clock may be wrong, and the command has said that the change is not in effect.

**Test.** `AChange.N2607_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
