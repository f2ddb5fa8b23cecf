# N1222: where the witness of a NAT or normalizer misses packets, fewer deeds are told than before

Status: open
Class: WRONG

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** With one packet in 100 missed at 2,000 packets/s, 45% to 50% of the deeds were told in three seeds of four, where the test asks for over half. The others' blocks are `unverifiable`.

**Cause.** Not traced. A gap at a function that cuts packets may excuse twice its count, which is the likely reason.

**Fix.** None.

**Test.** `Translating.TheNatsOwnMissesAccuseNobodyAndHideFewDeeds` at 5,000 packets/s.
