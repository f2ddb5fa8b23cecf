# N2740: A witness that hears late of a withdrawn `trailer` allows it for 3 s from then, and those blocks read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** chains.md lets `trailer` hold for 3 s after it is withdrawn, and promise 3 says that clean is earned. A witness was cut off for 6 s after the withdrawal.
About 70 packets that got a trailer 8 to 11 s after it were in clean blocks. It showed in 5 runs of 5. With no cut, no such block was vouched for (1 run).
It is what is left of N2600: d532ee2e vouched for the blocks before the witness heard, and not for these (1 run).

**Cause.** For N2609, a witness goes on allowing `trailer` and `link_talk` for 3 s after its new log begins, however old the change is. That log has the new version, so the verifier doubted nothing in it.

**Fix.** The verifier, which alone can date the change, judges each use of a permission that the log's own version lacks. From 3 s after the withdrawal it reads `settings_changed`.
So it does if the verifier no longer knows the withdrawal, which is then over 5 s old. We left the witness alone: its wall clock may be wrong, and would then accuse.

**Cost.** Such a use gets no finding. Those 3 s are the cut-off tap's own time, by the brief.

**Test.** `AWitnessThatIsCutOff.N2740_*` failed without the fix. The tester's script passed on the real programs (1 run).
