# K105: `faults` lets a kernel tagger lose whatever it reports, though it never stalled

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Four expectations were eased.

**Judgement.** Three are right. The jam of 200 ms is what leaves a MAC no try, which is that test's subject. `function_silent` says less than a policy
drop, and truly. A paused tagger's further hold is no longer allowed, beyond 0.25 s for the signal. But promises 1 and 8 excuse a loss only in a
stall, and the lab takes the tagger's word. It would need its own measure of stalls to do better without failing by chance.

**Test.** `OutagesTest.Open_K105_LetATaggerThatNeverStalledLoseNothing`.
