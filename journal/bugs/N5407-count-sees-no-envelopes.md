# N5407: While a chain is only counted, a link's change to a packet's envelope gets no finding.

Status: open
Class: CLEAN

**Found by.** A reviewer (a model), from a sentence in [the count's page](../../docs/internals/counting.md). It is of [N4150](N4150-count-misses-some-drops.md)'s kind, and had no entry.

**How it showed.** One change reads `modify` in a chain that is judged in full, and nothing in one that is counted. That time has a `tap_blind` record, and is not vouched for. A link can bring a count about by a flood.

**Cause.** A tally has only digests. **It is no limit,** since both taps logged the envelope.

**Not tried.** On a link, a name could be mixed with the bits of the envelope that the link must keep.

**Test.** `Coarse.Open_N5407_*`.
