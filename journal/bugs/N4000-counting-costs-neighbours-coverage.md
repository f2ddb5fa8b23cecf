# N4000: Since verifiers count and no longer shed, an overloaded server's other tenants keep only 59 to 74% of their timely coverage.

Status: fixed
Class: LATE

**Found by.** A developer (a model), with `bench overload --rate 200000` on 32 idle cores, in three runs at a2b165a1. None had a wrong verdict.

| | a2b165a1 | ee3e5331, in a study's runs and not ours |
|---|---|---|
| Timely coverage | 6.4, 7.5, 6.8% | 7, 23, 12% |
| The neighbours' | 59, 70, 74% | 100, 100, 100% |
| Current after the flood | 8.0, 14.7, 15.0 s | 4.9 s, in 0.6.0's manual |

This is a regression, and stands because shedding hid drops ([H901](H901-junk-sheds-chain-and-hides-drops.md)). We did not run the old release in turn, and the bench's share of a core is known to be unsteady.

**Cause.** Nothing kept time for the verifier once its own shedder had gone, so the taps took chains back until they filled the core. Rings also overflowed before the first cut, and checkpoints of shed chains took half of the verifier's time.
Our guess that tallies were to blame was wrong. [The journal](../overloaded-server.md) has all seven causes, and the runs.

**Fix.** A tap that must shed cuts before its ring is full, and leaves time for a verifier on its machine.

The neighbours then kept 98 to 100%, where they had kept 36 to 53% in turn, but 68% in a run with twice the jitter. What is left is [N2924](N2924-overload-costs-neighbours-coverage.md).

**Tests.** `SharedCore.N4000_*` on a model, `SideThreadTest.N4000_*` and `ShedChain.N4000_*`.
