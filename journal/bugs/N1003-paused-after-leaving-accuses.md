# N1003: a witness that is paused after it has left gives false `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was taken out. Its witness confirmed that, and was then paused for 8 s. On waking it forwarded what its socket held, and 76 untouched packets read `inject`.

**Cause.** The controller closed the old path 6 s after the witness had confirmed, and took it on trust that the witness had stopped forwarding after 3 s.

**What was tried.** A developer (a model) had a tap's heartbeat say whether it still forwards chains that it has left, and kept the old path open until it said no. A witness that was stopped in those 3 s then excused forgeries for good, [N1070](N1070-stopped-after-leaving-excuses-forgeries.md). That was worse, so the fix was undone: the controller cannot tell a paused tap from a dead one. A deadline in the tap's data thread was rejected, since it would drop those packets.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --paused`.
