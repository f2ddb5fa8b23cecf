# N7150: about one simulated rollout in 25 covers under 99%

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), when a gateway's new calls made `Simulations.TellEveryDeedOfARollingUpgradeOnTime/6` fail at 98.77%.

**How it showed.** `simulate --upgrade --only-leaders` on ebd9b0e1 covers under 99% for 6 of seeds 1 to 140: 50, 62, 73, 82, 89 and 110. The worst is 97.1%. No verdict is wrong.
All messages draw their delays from one source, so any change of messages plays the test's ten seeds anew, and about one such change in three fails it.

**Cause.** In the failing seed, a tagger was reloaded while a round's MAC was under way, and that round read `too_few_carriers`. [That MAC is not handed on](../rolling-upgrades.md). Another seed lost rounds to `timing_noise` at the finish, which is not traced.

**Fix.** None yet. A tagger could begin no new MAC once it is told to stop, and finish the one under way first.

**Test.** That one shows it by chance. A pinned seed would not stay failing.
