# K51: Tampering on the first link gets a record of unknown contents, and no finding, if the tagger restarts within 2 s

Status: limit

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it.

**Cause.** The tagger keeps its sums back until a MAC fails, so that clean rests on timing. They die with it. Likewise nothing is proved
while taps are blind at their start.

**Fix.** None is possible in full. Only the tagger knows what it sent, and promise 1 forbids it to hold a packet until a verifier has that. So
some packets' evidence always dies with it.

A developer (a model) tried a verifier that always asks for the sums at once. In the simulator, at 500 packets/s, so many of ten modifications got a finding:

| The tagger restarts after | 20 ms | 100 ms | 300 ms | 500 ms | 1 s | 1.5 s |
|---|---|---|---|---|---|---|
| Today | 0 | 0 | 0 | 2 | 7 | 10 |
| Sums asked at once | 0 | 4 | 9 | 10 | 8 | 10 |

It was not kept. It only shortens the time, the misses at 1 s were not traced, and every honest chain would pay a question a poll and send sums beside its packets.

A developer (a model) argues that this is no bug. Promise 4 lets a dead tap excuse its own time without a bound, if the blocks are not clean and raise an
incident, and promise 3 gives unknown contents to what is undecided.

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** Sums now always come with the runs, so only the tagger's last pull dies with it, about 250 ms. We hold that the rest is a limit, by the argument above.
Checked by a reviewer (a model) that did not write it.

**Test.** `Played.K51_*`, with a restart after 300 ms, and `LostLog.OfTheTaggerLeavesARecordOfWhatTheFirstLinkAltered`.

The proof was checked by a reviewer (a model) that did not write it.
