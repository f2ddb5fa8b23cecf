# N7103: Beside an overflow, a changed copy may count as two deeds of its connection, in place of another connection's.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in seed 7200000010625 of [a sweep](../a-hundred-thousand-seeds.md).

**How it showed.** A witness's ring was full for 3.5 s, and one of three copies passed it unlogged. A link then changed a later copy, while the next link injected other packets. The copies' connection was named in an `inject` and in a `reroute`.
The chain's count was right, and both findings listed the truth.

**Cause.** The changed copy's missing half was told with the unlogged copy, since their bytes are the same. Its altered form had been told alone, and the matching held those two for mates. Both counted, and an injection below became a sequel.
That fits the logs as well as the truth does, but then nothing shows that the connection had two deeds. That `Teller::free_counts` moved the count is from reading it.

**Fix.** A finding names no connection if its half's mate was of that connection, and has been told alone.
The first form missed a half that is told beside an untold twin, which a gap pays for. Later changes moved the seed to that case, and its test failed until the rule covered it.

**A wrong guess.** The first was that the unlogged copy had proven the second deed. Mending that changed nothing.

**Test.** `Simulations.N7103_*`, while the seed keeps its story. It failed without the fix.
