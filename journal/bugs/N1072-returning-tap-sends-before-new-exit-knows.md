# N1072: a tap that rejoins sends to a new exit before that knows the chain

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function that takes 1.5 s was removed, or the tagger replaced. Half a second later it was put back, together with a new exit. 12 to 51 of 2,400 packets were lost.

**Cause.** Since the fix of [N1000](N1000-joining-exit-delivers-forgeries.md), a new exit learns a change one step after the other joining taps. That assumes that those carry no packets yet. One that has only just left still does, and sends them by the new settings at once.

**What was tried.** A developer (a model) worked through two rules, without building them. Telling the exit at once whenever a joining tap has lately left brings N1000 back if that tap is dead. Telling such a tap after the exit does too, since the change then waits for it. A sound fix has a tap confirm settings without yet sending by them, which needs a new step in the protocol. The fix of N1000 stays, since untold forgeries are worse than this short loss.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `OperatorApi.N1072_AnInlineChainIsAnsweredOnceItsTapsHaveSavedItOrNamesThem` and `tests/bugs/verdicts/successor_chain.py --back`.
