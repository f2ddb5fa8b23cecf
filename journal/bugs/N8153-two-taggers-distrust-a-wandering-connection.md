# N8153: With two taggers on one path, connections that keep changing their CPU can stop a chain's holds for a second.

Status: fixed
Class: CAUTIOUS

**Found by.** CI's test `Points/NoisyGatesTest.N6554_CpusDoNotStopForEachOtherInTwoTaggers/"a:tx"`, on the merged fixes. On four cores of a busy machine it failed 31 of 152 runs, and 0 of 36 on 0.7.0.

**How it showed.** A tagger distrusted its chain once, for `kSpread`: CPUs had waited for their turn more than `kSpareWait` allows (`programs/catching_up.h`). No frame was overtaken. It was also seen once with one tagger.

**Cause.** A developer (a model) logged each wait. In the one failure of 18 runs, all but one of 23 waits came within 19 ms. Fifteen lasted about their whole millisecond, and **in ten of those no frame left the queue.**
So the connection was not too fast. The CPU that had the last batch was slow to get it through its backlog, and one such stall of 4 ms is a chain's whole allowance. We had guessed that the two taggers waited for each other. The log shows no need for a second tagger.

**Fix.** A chain that overdraws its allowance begins no spell for 40 ms, which earns it back. It is distrusted only after eight overdrafts, each within a second of its last chance, as with the other checks that a stall can fail.
We did not choose to leave out the waits in which nothing moved: they stop a CPU just as long, and a slow next hop would look the same.

**Cost.** A connection that does come too fast on several CPUs now has eight trials of some milliseconds before its first distrust, and not one. Later distrusts still take one. Its waits stay under a tenth of one CPU meanwhile.

**Test.** `SpreadTest.N8153_OneBurstOfWaitsOnlyRestsTheGate` failed 6 of 6 without the fix. `N8153_AChainThatKeepsCpusWaitingIsDistrusted` holds the other side. The four tests of `NoisyGatesTest` demand no distrust again.
Each of those twelve cases passed 20 runs, five at once on four cores. Q8's script passed twice, and once with its control: none was overtaken, p99 was 0.1 and 0.6 ms, and the chain was still distrusted.
