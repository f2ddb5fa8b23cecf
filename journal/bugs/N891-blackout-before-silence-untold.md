# N891: a blackout of under 3.5 s that silence follows is never told

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A firewall passed traffic for 5 s and then blocked 300 packets in 3 s. The sender gave up. 40 s later the feed was current, and had no `blackout`.

**Cause.** Since [N277](N277-false-blackout.md) a blackout is withheld until no block that passed can still be listed. Only a later verdict showed that, and none came.

**Fix.** The leader's tick already says which chains are current, and what their taggers' clocks show. Every replica takes that, less 3 s for the chain's age and the
skew's rounding, as the time up to which the list is whole. A chain that is behind tells nothing, so a dead verifier's unlisted blocks cannot make a blackout false.
Only pages of version 3 withhold a blackout that is long enough, so replicas of the last release never meet the case.

**Test.** `tests/bugs/clients/blackout_before_silence_untold.py`, which waits 20 s where the tester's waited 40, `Blackouts.OneThatNoVerdictFollowsIsToldOnceTheChainIsCurrentPastIt`
and `Blackouts.SilenceTellsOneThatHasEndedAndLengthensNone`.

**Cost.** Such a blackout is told 6.5 to 11.5 s after it began, since ticks are 5 s apart. The feed reads current meanwhile.
