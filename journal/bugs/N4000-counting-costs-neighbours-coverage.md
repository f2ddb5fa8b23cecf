# N4000: Since verifiers count and no longer shed, an overloaded server's other tenants keep only 59 to 74% of their timely coverage.

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench overload --rate 200000` on 32 idle cores, in three runs at a2b165a1. None had a wrong verdict.

| | a2b165a1 | ee3e5331, in a study's runs and not ours |
|---|---|---|
| Timely coverage | 6.4, 7.5, 6.8% | 7, 23, 12% |
| The neighbours' | 59, 70, 74% | 100, 100, 100% |
| Current after the flood | 8.0, 14.7, 15.0 s | 4.9 s, in 0.6.0's manual |

This is a regression, and stands because shedding hid drops ([H901](H901-junk-sheds-chain-and-hides-drops.md)). We did not run the old release in turn, and the bench's share of a core is known to be unsteady.

**Cause.** Not traced, and we have not shown that counting is the change that did it. A shed chain cost its taps nothing. A counted one is still logged, and tallied too, so we suspect that the taps now take the neighbours' time.

**Test.** None, since no test checks speed.
