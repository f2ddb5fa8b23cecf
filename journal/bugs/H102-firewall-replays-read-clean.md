# H102: For 33 s after a new permission, a second new key or a NAT's witness's restart, a firewall can replay packets without limit, and every block reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** From 10 s after a second new key, a permission for *another* function, or the restart of a NAT's witness, the function sends 50 extra copies of each of ten packets. All 500 leave
the chain. Every block is clean, with no stray and no doubt. N1260 says that such packets are doubted and not clean; that holds only for new bytes.

**Cause.** A function's blocked packets were in one list with those that it had passed while an unlogged twin might be inside. An exit that matched either fell through `Counter::leave`, and was put out nowhere.

**Fix.** [No exit vanishes](../no-exit-vanishes.md): only a logged entry that has paid for no exit can pay for one. Any other is told, or is an excused stray that keeps its block from being clean. These replays now read `late_or_injected`, as new bytes of that time do. That such a change makes the function forget at all is N1260 and N387.

**Test.** `Excuses.H102_H109_*`, and the check for vanished exits in `Histories`. The tester's script passed on the real programs, with and without its trigger (one run each).
