# N6700: One run of `bench cloud` counted a wrong verdict, and its details were not kept.

Status: fixed
Class: TEST

**Found by.** A developer (a model), with `bench cloud --seconds 300 --seed 301 --json` at aed389eb, alone on 32 idle cores.

**How it showed.** Only as `wrong_verdicts` of 1. All 1,124 deeds were told, and no block was of unknown contents. The details went to stderr, which was thrown away. Every bench's JSON now has them.

**Cause.** The checker raised false alarms of three kinds, and the first two give exactly those figures. **Which of them that run met cannot be known,** and nothing proves that it met either.

| The checker called it wrong | Though | Now |
|---|---|---|
| A clean block spans the time of a harm in its connection. | The guest had migrated and come back within that block. The harmed packet was in the other tagger's block, which told it. | It passes over a harm that another log's block of that time tells. |
| Nothing tells of a harm. | The findings fitted the harms. But it paired them greedily, so a plain `drop` took the only loss that could be half of a `modify`, or a finding took a harm that needs none. | It searches again from each harm that is left over. |
| An `inject` was not done, and an injection is untold. | The finding was in a block that was still open, as the manual says, just over 1 s after its last packet. | Such a block lasts until its flow's next begins, or 2 s. |

**Exposure.** With the old checker. The lost run had 600 changes and 1,124 deeds.

| | Changes | Deeds | Alarms |
|---|---|---|---|
| Seven real runs, with `--changes 4` and `--tamper` 0.01 or 0.02, beside builds | 3,160 | 36,978 | 2, both of the second kind |
| 313 minutes of the same story in simulated time | 31,702 | 166,905 | 2 of the first kind, 3 of the second, 1 of the third |

The six simulated ones go with the new checker, and we traced the two real ones by hand to its pairing. None was the product's. With the new checker, 751 more simulated minutes (75,618 changes, 352,624 deeds) had no alarm. At the bench's own rate of deeds, the only alarm in 117 simulated minutes was of the first kind, so that is the likeliest.

**Wrong guess.** We expected a race at a port's birth. Reading for one found [N7200](N7200-tagger-complete-beyond-its-audit.md). That leaves a block of unknown contents, which this run did not have.

**Test.** `CloudAudit.N6700_*`, and `SimulatedClouds.N6700_*`, which has real taps' logs and a real verifier, but no kernel.
