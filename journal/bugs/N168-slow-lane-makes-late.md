# N168: one packet that a firewall held for 0.6 s made the next 10 s of verdicts late

Status: fixed

**Found by.** A tester (a model), from reading. We reproduced it on the played chain.

**How it showed.** With 1% or 10% of packets blocked, verdicts took up to 2.18 s.

**Cause.** Every blocked packet then waited twice as long as the held one had, up to 1.2 s, before the witness listed it.

**Fix.** It waits 0.6 s at most after it is overtaken, which is past the limit for a drop. The longer wait is for copies that were taken for later
ones, so it is kept for 30 s after a restart or a miss. The worst of the same 18 stories is now 1.82 s. Without a held packet, `look_ahead` and all the rest
came to 1.22 s at most.

**Test.** `SlowLane.OnePacketThatIsHeldLongMakesNoLaterVerdictLate`.

**Cost.** A packet that is held longer counts as a policy drop, as the first such packet always did.
