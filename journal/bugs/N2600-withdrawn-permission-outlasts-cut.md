# N2600: While a witness is cut off or paused, its function can use a permission that was withdrawn, and the blocks read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** chains.md says "A permission holds for 3 s after it is withdrawn", and "No block is clean while a tap is cut off from the cluster and lacks the new settings".
A witness is cut off, and its function's `trailer` is withdrawn; the command exits 1, and the change stands. From 5 to 8 s later the function appends bytes to 30 packets.
All 30 are vouched for, with the new `settings_version`, and there is no finding or doubt (6 runs of 6). It lasts as long as the cut. Without the cut all 30 are told (2 runs of 2).
A pause did the same, and so did a cut from the ledger alone (1 run each). It is a regression: 27175e74 vouched for none of them (1 run).

**Cause.** The witness applies `trailer`, `link_talk`, `reject` and `flush` itself. `Grants::apply` notes in `relied_on_` only permissions that were gained,
so `Recovery::is_lost` takes a log that was made under a withdrawn one as good. Only `trailer` was tried.

**Fix.** From 3 s after a withdrawal, a run in which such a witness has relied on that permission is not vouched for, and reads `settings_changed`. It gets no finding, since the witness has not recorded what one would need. The command says that the change is not in effect until the witness has heard.

**Test.** `AWitnessThatIsCutOff.N2600_*`, which failed with our first attempt. The tester's script passed on the real programs with the fix.

**Later.** The 3 s after the witness has heard were [N2740](N2740-late-witness-renews-withdrawn-trailer.md).
