# N472: as a replay begins, copies in a dense stream that was tampered with can be told as dropped at another hop

Status: fixed

**Found by.** A developer (a model), in 1 of 1,500 simulated seeds after the fix of [N470](N470-sums-add-up-out-of-step.md).

**How it showed.** Seed 9100734 told of 9 drops at an IDS, in a stream of 306 copies that links above had dropped and modified. Without N470's full reading that seed passes.

**Cause.** Not fully traced. The nine were missing at the start of a replay, in no group, while many arrivals of their time were set aside as old.
So the last owner had probably given their arrivals to earlier copies.

A third developer (a model) traced the lead below. A checkpoint lists at most 256 arrivals that the runs before it passed over. A paused witness had let out a burst, which a link
reordered, so there were more. The replay took all the rest for old, and an old copy was never offered to a missing one. The first seed was not traced again.

**Earlier attempts.** Tried, and not kept: if the list is full, let an old copy from before it be paired with one that was sent before it came. That mends the lead, but only
about half of the test's 86 false drops, and the rest were not traced. Letting such copies stand for later ones would let a link hide drops for 4 s of a replay. N470's fix was kept, since it ends a false `clean` and about a quarter of the wrong stories.

**Narrowed** by a developer (a model). A link with a quick and a slow lane shows it with no edited checkpoint: 15 false drops at 5,000 packets/s. The list now holds 4,096 arrivals, which is as far as
a run looks back, and says when there are more ([N870](N870-replay-loses-overtakers.md)). Of 90 such stories with a restart, 7 had false drops that came of the restart and have none now. None gained a finding.
In one, 13 of 15 real drops were told where 15 had been, in a stream of 2,400 copies a second whose blocks were all unverifiable. In three further stories a replay counted 2 or 3 copies as `identical_copies` strays.
On 1,500 simulated seeds from 31,000,001 every count is as before.

What is left needs copies among more than 4,096 arrivals that overtook the cursor, or a checkpoint of an earlier release. Refusing a checkpoint at such a seam was not built: a link that reorders all the time
has no better one, so the wait would have to end, and it would help only with a burst.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A checkpoint [holds the packets inside each hop](../handing-over-the-core.md), so there is no list to overflow.

**Test.** `AMoveAmidReordering.N472_CostsNoCopyItsArrival`, in which a link really reorders across a move. The old test forged that list.
