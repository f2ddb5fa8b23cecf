# N6650: while a chain is counted, one changed packet may be told as two deeds

Status: open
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

**What is left.** Those three causes are mended, but 2 of 324 seeds (175 and 216) still tell the first link of one deed too many. Both have lapses, and neither is traced.
In both, a core tells an `inject` just before the first count, and a core long after it tells a stray `drop` whose time reaches back before that.
Nor does anything show that the bench's run had one of the three: the bench has not been run again, and the sweep has no full ring and no shedding.
By the code, a drop is also told as a deed if the core had told its extra half before the checkpoint, and had not yet missed the packet. That was not reproduced.

**Test.** `MixedDeeds.N6650_*`, and `RareMixedDeeds.Open_N6650_*` for what is left.
