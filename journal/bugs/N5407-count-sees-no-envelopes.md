# N5407: While a chain is only counted, a link's change to a packet's envelope gets no finding.

Status: fixed
Class: CLEAN

**Found by.** A reviewer (a model), from a sentence in [the count's page](../../src/verify/counting.md). It is of [N4150](N4150-count-misses-some-drops.md)'s kind, and had no entry.

**How it showed.** One change reads `modify` in a chain that is judged in full, and nothing in one that is counted. That time has a `tap_blind` record, and is not vouched for. A link can bring a count about by a flood.

**Cause.** A tally had only digests.

**Fix,** by a developer (a model). It has [envelopes and health](../counting-envelopes-and-old-packets.md) too, and an exit takes only an entry that its hop may have made it of. A function that spoils a checksum is told of as well.
Two deeds of functions are left, in [N5701](N5701-count-misses-two-harms.md).

**Test.** `Coarse.N5407_*`, `CountedEnvelopes.*`.
