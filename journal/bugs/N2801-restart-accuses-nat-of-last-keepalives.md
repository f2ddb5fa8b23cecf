# N2801: After its witness's restart or a new `reject`, an honest NAT is accused of injecting the last packets of a stream of copies.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** Promise 4 says that lost state never reads as tampering. A NAT took 250 ms, and a connection repeated one packet 12 times a second. The witness restarted. When the stream ended 10 s later, two packets read `inject` (2 runs of 2).
Allowing `reject` did the same with no fault (`--permit`, 1 run). With neither there was no finding (1 run). It also showed 44 s after the restart, with `may_drop`, at 2 packets/s and 800 ms, and once at 50 packets/s and 30 ms.
A function with only `normalize` was not accused. 27175e74 has it too (1 run).

**Cause.** The places of the displaced copies were counted in the family that the stream had before its translation was known. Later copies founded other families, so that one lapsed after 4 s, though the stream was still out of step.

**Fix.** Each packet that enters prolongs such a family, if it has the same contents and numbers.

**Cost.** While such a stream lasts without a pause of 4 s, a replay of its packet may be unknown and no finding: one for each copy that left in the witness's first 4 s. Each packet costs one or two more look-ups, which we did not measure.

**Test.** `Lookalikes.N2801_*`, which fails without the fix. The script that first showed the bug passed (1 run). Our first try prolonged it for any lookalike, and an older test then missed a replayed segment.
