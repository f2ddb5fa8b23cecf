# N505: `node drain` called a tap safe that it had not heard, while that forwarded a lost chain

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a hole in N358's fix.

**How it showed.** After a restore and a change of controller, `node drain` said that an exit was safe to stop. Stopping it dropped all of a tenant's packets.

**Cause.** A tap that the new controller had not heard counted as one without chains. Just after a restore, the cluster did not even know of the lost chain.

**Fix.** While there are lost chains, only a tap that says it has none is safe. In a restored cluster, a tap with chains must also have caught up with the restore, and one
that is unheard gets 8 s to speak. [N509](N509-drain-calls-silent-tap-safe.md) has replaced these rules.

**Test.** `tests/bugs/operator/drain_after_election_ignores_lost_chain.py` and `Recovery.ATapThatHasNotBeenHeardSinceItIsNotSafeToStop`.

**Cost.** While there are lost chains, a dead tap that the controller never heard is not called safe. It can still be removed.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
