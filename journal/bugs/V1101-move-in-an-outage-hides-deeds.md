# V1101: a verifier that is drained or killed while a busy link is dead tells nothing of the last 3 s

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** At 30,000 packets/s, 100,000 drops and about 50 changes on another hop had no finding.

**Cause.** A dead link keeps each packet for 3 s. Above 65,536 of them a checkpoint had no core, and the next owner made a gap at every point.

**Fix.** A crowded hop's entries are saved by their number, with a filter of their names. [The decision](../checkpoints-of-a-dead-link.md) has the rule, and the options that lost. It needs edition 6.

**Cost.** After such a move the blocks that were open read `no_evidence`, and that hop's drops of those 3 s are one stray with no connection. A stream of copies may have one drop let off.

**Test.** `Outage.V1101_*`, `HeavyHarm.V1101_*` and `LongQueue.V1101_*`, and 10,000 random histories in `Histories.V1101_*`. `tests/bugs/limits/drain_in_an_outage_hides_deeds.py` told 300,006 of 300,006 drops and 274 of 274 changes.

**What the fix brought.** `HeavyHarm.V1101_SoIsALinkThatAltersEveryPacket` landed failing, with 131,259 of 150,000 altered packets told as changes. That was [N8350](N8350-altered-packets-fill-the-lost-filter.md).
