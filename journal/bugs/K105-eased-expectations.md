# K105: `faults` let a kernel tagger lose whatever it reported, though it never stalled

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** Four expectations were eased. Three are right. The jam of 200 ms is what leaves a MAC no try, which is that test's subject. `function_silent` says
less than a policy drop, and truly. A paused tagger's further hold is no longer allowed, beyond 0.25 s for the signal. But promises 1 and 8 excuse a loss only in a
stall, and the lab took the tagger's word.

**Fix.** The lab has its own measure. A tagger that was not stopped gives packets up only after a second, and all of the chain's later packets wait behind them. So a loss
now also needs the chain to have stood still for 0.9 s, or until the lab's own signal. The time of the tagger's report would not do: a packet that joins the line late is
lost soon after it came.

**Test.** `OutagesTest.LetATaggerThatNeverStalledLoseNothing` and `LetAPauseEndAStallEarly`.

**Cost.** None.
