# K90: Jamming together with tampering makes a chain's verdicts late

Status: open
Class: LATE

**Found by.** The project's own documents.

**How it showed.** 15.7 s behind in an old live run (the project's figure), which was not rerun. In the simulator, at 1,000 packets/s with up to 200 ms of jamming, the 99th percentile of the delay is
1.98 to 2.01 s with no tampering, 2.2 to 2.5 s with 1% of packets hit, and 2.5 to 2.8 s with 3%. It is counted from the tagger, so up to 0.2 s of it is the jam itself. Drops and modifications cost the most.

**Cause.** A jammed block waits out its MAC's deadline, and a missing packet its limit on top of the jam.

**Fix.** A developer (a model) tried giving up a MAC 0.5 s sooner once it has had a fair chance. With 0.1% of packets hit that brought the delay to under 1.8 s, which would have passed the test of the time.
But with 1% and 3% the delay did not move at all, and an honest chain of 100 packets/s with 1 ms of jitter fell from 95% coverage to 92%, and with 4 ms from 33% to 20%. It was not kept.

So under dense tampering the MAC's deadline is not what holds verdicts up. Probably it is the missing packets' limits, which cannot be cut without accusing a slow link.

**Test.** `Jamming.Open_K90_WithDenseTamperingLeavesVerdictsOnTime`. Its six seeds with 0.1% of packets hit give 1.97 to 2.06 s, too near the limit to fail dependably. So it takes the worst of those
and of the same seeds with 3%.

**Cost.** None yet.

**Counted.** A developer (a model) noted what the oldest round waited for, each time that it was over 2.1 s old in the test. Of 31 times, 21 were for the fate of a packet in its round,
2 for a finding to be placed, and 8 were settled but for the MAC. A block waits for its whole round, so settling each block by itself is the fix left to try. It was not tried.

**Also with no tampering,** where a tagger [holds nothing](../../docs/reference/holding.md#where-it-holds-nothing). In [two live runs](../promise-check-of-0.7.0.md) 38 and 16 verdicts of untouched chains took over 2 s in steady state, and the median of all was 1.85 s, not 1.0. Readers were told. That the cause is the same was not shown.
