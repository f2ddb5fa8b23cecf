# N358: a chain that a restore had lost could be stopped, by a removed chain or on the word of `node drain`

Status: fixed

**Found by.** A tester (a model), on the real programs. The figure is from its runs.

**How it showed.** A backup was taken while a chain closed, and the chain was then added again. After the restore 6,360 of 7,500 packets were lost. And `node drain` called a tap safe
to stop while it forwarded a lost chain.

**Cause.** Any chain with the VNI ended the forwarding, a removed one too. And group 0 does not know a lost chain's taps.

**Fix.** A removed chain of the same tenant now gives way to a later one. A tap reports whether it holds any chain. While there are lost chains, one that holds more than group 0 knows of
is not safe to stop.

**Test.** `restore_stops_later_chain.py` and `drain_ignores_lost_chain.py`, in `tests/bugs/operator`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
