# N7150: about one simulated rollout in 50 covers under 99%

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), when a gateway's new calls made `Simulations.TellEveryDeedOfARollingUpgradeOnTime/6` fail at 98.77%.

**How it showed.** `simulate --upgrade --only-leaders` on ebd9b0e1 covers under 99% for 6 of seeds 1 to 140: 50, 62, 73, 82, 89 and 110. The worst is 97.1%. No verdict is wrong.
All messages draw their delays from one source, so any change of messages plays the test's ten seeds anew, and about one such change in three fails it.

**Cause.** In the failing seed, a tagger was reloaded while a round's MAC was under way, and that round read `too_few_carriers`. [That MAC is not handed on](../rolling-upgrades.md). Another seed lost rounds to `timing_noise` at the finish, which is not traced.

**Partly fixed.** When the next process asks for a tagger's points, the old one first waits for a moment with no MAC under way, for at most 0.5 s. No pull is answered meanwhile.

| Seeds 1 to 100 | Mean coverage | Under 99% |
|---|---|---|
| Before | 99.57% | 6, down to 96.6% |
| With the wait | 99.72% | 2: seeds 38 and 62, with 98.2 and 97.4% |

Those two are not traced. The simulator's reload takes no time, so it does not show what the wait adds to a real one's gap.
To begin no new MAC from the stop on would need no wait. We did not build that, since the rounds of the gap would then all wait for the next process's first MAC, and be late.

**Test.** That one shows it by chance. A pinned seed would not stay failing.
