# K90: Jamming together with tampering makes a chain's verdicts late

Status: open
Class: LATE

**Found by.** The project's own documents.

**How it showed.** In the simulator, at 1,000 packets/s with up to 200 ms of jamming, the 99th percentile of the delay was over 2 s, and rose with the share of packets hit. It is counted from the tagger, so up to 0.2 s of it is the jam itself.
Where a tagger [holds nothing](../../docs/reference/holding.md#where-it-holds-nothing), the median was 1.85 s in [two live runs](../promise-check-of-0.7.0.md).

**Cause.** A jammed block waited out its MAC's deadline, with the jam on top. It also waited for the fate of every later packet of its round.

**First try.** A developer (a model) gave up each MAC 0.5 s sooner once it had had a fair chance. An honest chain with 4 ms of jitter fell from 33% coverage to 20%, so that was not kept.

**Fix.** Another [forecasts each MAC, and settles an old block by itself](../giving-up-a-mac.md). Of jammed servers' verdicts 99.6 to 99.9% now come within 2 s of the tagger, where 76 to 94% did.

**Why it is still open.** The target is 99.9% within 2 s. Jammed and tampered servers have 99.5 to 99.7%, and those with a third of their CPU stolen about 97%, [in simulation](../test-reviews-speed-late.md). The tests below pass, so none shows the rest.

**Cost.** As for [K88](K88-stall-puts-quiet-chain-behind.md). A packet that is injected into a connection after such a block's last run is told in the pool's block.

**Tests.** `Jamming.K90_*` and `Lateness.K90_*`.
