# N1241: in the simulator, a deed now and then gets no finding, though the audit sees no excuse for it

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 9 of 4,000 seeds, and then in 36 of 16,000. The verifier before the switch had 1 in 3,000. No harmed packet's block was vouched for.

**Cause and fix.** In about half, the core excused more packets than the gaps' counts. The rest were the checker's, which knew of no failed send, and N1420. See [sweeping seeds](../sweeping-seeds.md).

**Test.** `Simulations.N1241_TellEveryDeedThatNothingExcuses`, and `Firewall.N1241_ExcusesNoMoreThanAGapsCount`.
