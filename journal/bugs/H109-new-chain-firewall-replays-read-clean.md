# H109: In a kernel chain's first 33 s, a firewall can replay packets without limit, and every block reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** Taps in the kernel, no fault and no change. 500 extra copies leave the chain, and every block is clean.

**Cause.** A function's blocked packets were in one list with those that it had passed while an unlogged twin might be inside. An exit that matched either fell through `Counter::leave`, and was put out nowhere.

**Fix.** [No exit vanishes](../no-exit-vanishes.md): only a logged entry that has paid for no exit can pay for one. Any other is told, or is an excused stray that keeps its block from being clean. These replays now read `late_or_injected`, since they may be older than the chain (F58).

**Test.** `Excuses.H102_H109_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
