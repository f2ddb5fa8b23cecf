# H114: A firewall's replays read clean 21 s after its witness restarted and 45 s after a second new key, long after those excuses have ended.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** A plain firewall replays ten packets 21 s after its witness restarted, though the tap above was never blind. Another does so 45 s after a second new key. No finding and no doubt.

**Cause.** A function's blocked packets were in one list with those that it had passed while an unlogged twin might be inside. An exit that matched either fell through `Counter::leave`, and was put out nowhere. The names outlast the excuse by 33 s.

**Fix.** [No exit vanishes](../no-exit-vanishes.md): only a logged entry that has paid for no exit can pay for one. Any other is told, or is an excused stray that keeps its block from being clean. If the tap above has named all that entered unlogged, a lone packet has no twin, is not recalled, and its replay is an `inject`. Otherwise the first replay is doubted, and further ones are told.

**Test.** `Excuses.H114_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
