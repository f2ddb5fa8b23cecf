# N1562: a search by dates misses the blocks of a stalled tagger, at the very dates that they show

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with the live check's `--faults all clocks` on an overloaded machine. No release has it.

**How it showed.** Three reads lacked 36 verdicts whose `first_time` and `last_time` lay in their periods. Each had `waited_us`, of several seconds.

**Cause.** A verdict stores when the tagger logged its packets, and readers are shown when they came. Reads searched by the stored time. The ledger's own order covers for that only while its leader's wall clock is right.

**Fix.** A verdict's span, for a search and in its page's zone, begins when its first packet came.

**Test.** `Period.N1562_HoldsAStalledTaggersBlockAtTheDateThatItShows`.
