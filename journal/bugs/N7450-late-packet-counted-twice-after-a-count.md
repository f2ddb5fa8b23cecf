# N7450: a packet that a link holds across the end of a count may be counted twice

Status: fixed
Class: WRONG

**Found by.** A tester (a model), in [a trial of that day's redesigns](../trying-the-last-redesigns.md). It is a rest of [N6650](N6650-count-tells-a-change-twice.md).

**How it showed.** A link held packets for 4 to 6 s while its chain was counted. In 4 of 250 seeds it was told of one or two deeds more than it did, as 7 for 6. No honest hop was accused.

**Causes.** There were two.

- The core after a count does not know the names of the packets that the count has told. It took one that came out late for the altered form of another that was still held, and told a `modify`. When that other came out, it was an `inject` of its own.
- A count lends a hop's drops to other hops' extra packets, and then paired the hop's own with those that it had not lent. So the oldest drops stayed unpaired, in place of the newest, and were out of reach when the last late packets came.

**Fix.** A core that tells a `modify` whose extra half may be a count's lists the missing half as alone (`ToldDrops::note_change`). A count pairs a hop's oldest drops first, and moves their loans to later ones.

**The price.** If a hop both changes and injects packets as a count ends, an injection of the next 10 s may be marked as a sequel. It is still told.

**Test.** `UnevenShedding.N7450_*`. Its four seeds failed without the fix. The two parts were not tried apart.
