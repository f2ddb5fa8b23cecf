# N1441: a held copy that came out whole was shown as altered or rerouted

Status: fixed

Class: WRONG

**Found by.** A developer (a model), as `told_twice` in starved runs with `--repeats`.

**Cause.** The product's. A link lost one copy of a packet, and held another past its limit. When that came out, the core paired it with the lost one, whose envelope or hop differed. That made a `modify` or `reroute` sequel.
The checker also refused a rightful sequel: that of a held packet which the verifier had forgotten in a gap. See [starved-runs.md](../starved-runs.md).

**Fix.** A half's first choice of twin is the one that its hop cannot tell from it. The checker gives a hold one sequel only if a verdict of that time says that evidence was lost.

**Test.** `Firewall.N1441_*` and `CheckerTest.N1441_*`.
