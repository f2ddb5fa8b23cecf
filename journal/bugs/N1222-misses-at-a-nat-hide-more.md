# N1222: where the witness of a NAT or normalizer misses packets, fewer deeds are told than before

Status: fixed
Class: WRONG

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** With one packet in 100 missed at 2,000 packets/s, 45% to 50% of the deeds were told in three seeds of four, where the test asks for over half. The others' blocks are `unverifiable`.

**Cause and fix.** A drop was excused whenever the matching could pair it with an injection. Each excuse is now charged to a gap's count. See [sweeping seeds](../sweeping-seeds.md).

**Test.** `Translating.TheNatsOwnMissesAccuseNobodyAndHideFewDeeds`.
