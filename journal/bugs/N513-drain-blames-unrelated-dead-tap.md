# N513: no dead tap could be drained while any lost chain was forwarded

Status: fixed

**Found by.** A tester (a model), by reading. A developer (a model) then showed it on the real programs. N505's fix caused it.

**How it showed.** An exit that never had the lost chain died, and its own chain was moved. `node drain` never finished.

**Cause.** A tap said only whether it had any chain, and a new controller did not know even that.

**Fix.** That of [N509](N509-drain-calls-silent-tap-safe.md).

**Test.** `tests/bugs/operator/drain_blames_unrelated_dead_tap.py`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
