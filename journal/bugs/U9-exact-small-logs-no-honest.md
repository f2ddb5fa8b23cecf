# U9: A function that may send can hold an overtaken packet for 3 s, not 400 ms, with no finding.

Status: not a bug
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Of exact small logs that no honest history fits, 1.9% get no finding from the core. Not traced; many are within a tick of a limit.

**How to see it.** `decide_tests --gtest_filter='Oracle*'` lets them pass

**Traced.** In all 88 of 20,000 logs a packet passed its limit by no more than one tick of 50 ms, in those that we read by a nanosecond. The manual says that a packet may get up to 0.5 s more.
`Oracle.*` now demands a finding wherever a limit was passed by more than a tick.

**What is left.** That check failed in 2 of 30,000 fresh logs, 17723693 and 17725715, both with `may_send`, which it now passes over. Such a function's exits prove no order, since each may be its own.
But if no second copy follows, they either overtook or were dropped, so no honest history fits. The core does not look back like that.

**An attempt that failed.** A developer (a model) built that hindsight, in about 160 lines. A hop kept each tick's three newest exits while an older packet was inside, and struck out any whose name entered or left again.
A packet that came out 400 ms after three of them waited until those were 3 s old, and was then a `drop`. The test below passed, across a save too. But:

| Run | Result |
|---|---|
| 200,000 fresh logs of `Oracle`, from 31000000 | 10 still had no finding, and the two above neither: their overtakers have copies. One had too many. |
| 36,000 fresh `Histories`, from 41000000 | 3 findings without a deed, and 8 with more findings than deeds. Without it, none. |

The false ones were not traced. Likely an entry had left unlogged and the function's own copy was taken for it, or the generator does not hold such a function to the limit. It was undone: a function can escape it by repeating the overtakers, so it gains little.

That run also showed a silent log with no `may_send`, 31020749. Only a class's first exit counts as an overtaker, and there the third is a second copy.

**A second attempt that failed.** Another developer (a model) let such a function's exits overtake like a link's, since the limit goes by bytes. That is four lines. `Oracle`, held to the same rule, then had no silent log with `may_send` in 100,000.
But four of the usual `Histories` (2631, 4866, 5880 and 6259) got a finding at an honest hop. In the one that we read, it was a `drop` at the function that may send. Likely its own early copies had overtaken its queue, which its permission allows. It was undone.
Counting each copy's exit as an overtaker was tried and undone with it. It did not mend 31020749, where the held packet has a later copy too.

**Why no shorter limit can be enforced.** The 400 ms begin when three later packets have come out. A function that may send can make those itself: it lets out copies of three later packets early, and the originals after the one that it holds.
That is within its permission, and every packet then leaves in order. A function that wants to hold a packet for 3 s need only repeat the overtakers. So the limit would bind only honest functions, and both attempts accused some.

The fault was the manual's, which promised 400 ms there. It now says that only the 3 s hold at a function with `may_send` alone. No code changed.

**Test.** `Firewall.U9_*` has a packet on each side of 3 s.

**Review of the proof,** by a second model. Accepted. With repeated overtakers the logs are those of an honest function that sends early copies, so no rule can bind a function that wants to hold a packet.
A slow function that repeats nothing could in theory be told, and is not. Its packets all arrive, unchanged, within the 3 s that the manual now states.
