# N1000: an exit that waits to join delivers forgeries, and the chain reads clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A change to a new exit and a new function waited for a dead witness. A link injected 50 packets at the new exit. All reached the tenant, and no verdict told of them. Nothing limited the wait.

**Cause.** All joining taps learned the waiting settings together, and forwarded by them. The verifier reads only the path in effect. What any other tap lets in meets a tap that is read, but nothing follows an exit.

**Fix.** A new inline exit learns last: only once it is in touch and every other joining tap has confirmed. The change then waits for the exit alone. The developer (a model) rejected having the exit drop packets until it hears that the change is in effect, since the hop before it may hear first. What remains is [N1010](N1010-leaving-exit-delivers-forgeries.md).

**Test.** `tests/bugs/operator/joining_exit_delivers_forgeries.py` and `Rollout.ANewExitLearnsOnlyWhenNothingElseHoldsTheChangeUp`.

**Cost.** A change that adds an exit and another tap takes about 0.1 s longer. A chain's record and a confirmation each have a new field; stored ones read as before.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
