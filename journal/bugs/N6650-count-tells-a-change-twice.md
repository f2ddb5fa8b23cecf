# N6650: while a chain is counted, one changed packet may be told as two deeds

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in `bench cluster --attach kernel --seconds 10 --rate 900000 --servers 3` at 7a7215c8, on a machine whose host stole much time.
One of six runs, three of them overloaded, had one `told_twice`: a stray `inject 1 at tagger>firewall or modify ... or drop ...` that was no sequel. Its taps overflowed, and its chains were counted.
The seed and the log are lost, so that run is not traced. A sweep in simulated time gives the same finding in three ways.

**How it showed.** One link changes packets, another injects and a third replays, through three counts, with crashes, a slow disk, clock steps and lapses.
In 22 of 24 seeds the first link was told of more deeds than it did, as 26 for 17. No honest hop was accused.

| Cause | Mended by | Seeds that still failed |
|---|---|---|
| A count paired extra packets with missing ones by one number for the whole chain. An injection anywhere, even seconds earlier, took a changed packet's drop. The changed packet's extra half was then a deed of its own. | Pairing by hop and time, where a hop has the first right to its own drops (`missing_packets.h`) | 8 |
| At the seam into a count, the saved core had the extra half and told it later. The count told the drop. | That drop is a sequel. | 7 |
| A changed packet's drop used up the allowance for a packet that the witness missed a little later. That one was told as a drop, and was too late to be paired. | Such an excused drop can still be paired. | 0 |

**A wrong guess.** The first was that the one number stayed in debt when an owed packet was excused or came out late. Mending that alone left 18 seeds failing.

**The price.** An injection within 10 s after a drop, or after a packet that a tap missed, may be marked as a sequel. It is still told at its hop, and counts in the incident.

**The rest,** traced by another developer (a model). Two of 324 seeds (175 and 216) still failed. In both, the witness missed a packet just after the changed one. The core let the lapse pay for the changed packet, and told its altered form as an `inject`.
It would have told the missed packet as a sequel, but a count took over, and told that as a `drop`. The late stray, which had been suspected, was right.

**One rule.** A half that was told with no other half is listed in the checkpoint for 14 s, and whoever follows tells its other half as a sequel (`ToldDrops::alone`). If that half is excused by an allowance, the packet that the allowance was for takes its place.
The rule also covers two more cases, which were found by reading and then shown.

| Case | Of 24 timings, told twice before | After |
|---|---|---|
| A change beside a lapse | 3 | 0 |
| A changed copy, which is missed only when its stream ends. The core had told its altered form. | 15 | 0 |
| A packet that is 8 s late, whose drop and return lie on two sides of a seam | 22 | 0 |

With only counts reading the list, two of the late packets still failed: a count had told the drop, and a core saw the return. So a core reads what a count has listed. At first it paired any extra packet with those, and four changes were then told as two sequels and no deed. It now pairs only what came out over 3 s later.
The list first had a line for each tick, which broke the bound on an idle chain's memory. It has one for each 250 ms.

**Not chosen.** The saved core has its told halves, and a count could read them there with no new field. But a checkpoint sheds them, and so does a core that is short of memory, which is just when a chain is counted.

**The price,** besides the one above. A drop that a count finds may be marked as a sequel, if its hop injected a packet within about 4 s of it and before the count. A count paired no halves that were over 10 s apart, until [N7451](N7451-very-late-packet-counted-twice.md).

**Sweep.** 1,200 seeds of the same story pass. The bench's own run cannot be traced, and the sweep has no full ring and no shedding.

**Test.** `MixedDeeds.N6650_*` and `RareMixedDeeds.N6650_*`. The three new ones and both seeds failed without the fix.
