# N4150: While a chain is only counted, some single deeds get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in designing [the count](../coarse-counting.md). It is what is left of H901, H907 and N3300, where no drop of that time was told.

**What happens.** That time has a `tap_blind` record and an incident, and nothing in it is vouched for. But a drop is not proven:

- On a hop with two busy instances at one end, unless it is over 3 s of traffic or the chain falls idle.
- Within about 3 s of a lapse that has no count, or whose count is far above what the hop lost. A flood that overloads a tap still gets the chain shed at all its taps.
- If its lane has not been quiet for 3 s by the end of the spell: with many drops a second, junk that repeats, or over a million packets a second. It is then told late, or not at all.
- At the end of a spell, if the chain has had so many drops that no moment in 4 s lies clear of them all. That takes several a second at 2,000 packets/s, and about one at 100.
- Inside a function that may send or change packets, and not drop them.

Nor is a single injection in the first 2 to 7 s of a spell, or any inside a function that may drop or change packets.

**Mended since.** Single drops at the seams ([N4780](N4780-seams-of-a-count-lose-drops.md)), and beside a lapse that has a count ([N4781](N4781-one-missed-packet-blinds-a-count.md)).

**What no count can tell.** Let a function that may drop take packets a and b, and let out b. Let another take the same, drop both and inject c. Each tap's counts are the same, and a sum of keyed digests says nothing without the digests.
The first is honest, so the second cannot be accused. Only the packets can tell them apart. That argument does not cover the other rows, which are real.

**Not tried.** Lanes cut by time would serve instances. A second sum for each lane would show that its difference is one packet, so that it need not be quiet.

**Test.** `CoarseNetwork.Open_N4150_*` shows the first.
