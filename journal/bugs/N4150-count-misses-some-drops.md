# N4150: While a chain is only counted, some single deeds get no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in designing [the count](../coarse-counting.md). It was what was left of H901, H907 and N3300, where no drop of that time was told.

**Cause.** The count compared counts and sums at markers. That needs one order at each end, and a lane that is quiet for 3 s. [No summary of fixed size can do without such luck](../counting-by-names.md).

**Rule.** A tally names each packet, and each exit takes the oldest entry of its name. What is left over is told. [counting.md](../../src/verify/counting.md) has it.

| What was missed | Now | Test |
|---|---|---|
| A drop between busy instances | Told | `CoarseNetwork.N4150_*` |
| A drop in a lane that is never quiet: many drops, junk that repeats, a high rate | Told | `CoarseCount.N4150_*`, `Coarse.N4150_*`. `AnyLink.*` now asks for the exact numbers where no tap missed a packet. |
| Drops at the end of a spell | Told | `Seams.TellNoDropTwice` asks for all 400, and had allowed 60 fewer. |
| A drop in a function that may send or change packets | Told | `CoarseFunctions.N4150_*` |
| An injection in the first 2 to 7 s of a spell, or in a function that may change packets | Told | `SparseInjections.N4150_*`, `CoarseFunctions.N4150_*` |
| An injection in a function that may drop | Told in a first spell. The rest is [N5100](N5100-count-forgets-what-a-function-blocked.md). | `CoarseFunctions.N4150_*` |
| A drop beside a tap's lapse | Excused as promise 4 says: up to the lapse's count, and only if the packet may have come out in it. | `CoarseLapses.N4150_*` |

**Where it says less.** The limit for a packet is 3.25 s, since a tap may stall for 250 ms unreported. The manual has the caps, the filter's mistakes, and the seam's rough times. None excuses a drop for what another hop does.

**A wrong guess.** This entry had a proof that no count can tell an injection in a function that may drop. It assumed that a count cannot afford the digests.

**Tests on the code before.** `CoarseNetwork.N4150_*` was the expected failure. The other new tests were not run on it.
