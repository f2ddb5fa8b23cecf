# N2882: A former tap that is cut off for under 10 s can lose the drops that it had logged.

Status: fixed
Class: CLEAN

**Found by.** A model, as a lead: a cut of 8 s showed it in 4 runs of 4 (not our runs). Our one run on the real programs, with a cut of 9 s, did not. The simulator did.

**Cause.** After a new path the verifier waits 10 s for a tap that has left. It counted from that tap's last answer, but a link comes back up to 3.5 s after a cut has ended. And a new owner, which has had no answer at all, gave up after 1 s.

**Fix.** It waits 14 s, from the last answer or else from when it began to ask.

**Cost.** A chain whose dead tap is replaced at once is behind for up to 4 s longer, and for 14 s under a new owner.

**Test.** Both of `AFormerTap.N2882_*` failed without the fix.
