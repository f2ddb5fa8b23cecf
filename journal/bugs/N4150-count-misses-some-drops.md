# N4150: While a chain is only counted, some single deeds get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in designing [the count](../coarse-counting.md). It is what is left of H901, H907 and N3300, where no drop of that time was told.

**What happens.** That time has a `tap_blind` record and an incident, and nothing in it is vouched for. But a drop is not proven:

- On a hop with two busy instances at one end, unless it is over 3 s of traffic or the chain falls idle.
- Within about 3 s of a lapse of either tap, however few packets that lost. A flood that overloads a tap still gets the chain shed at all its taps.
- If its lane has not been quiet for 3 s by the end of the spell: with many drops a second, junk that repeats, or over a million packets a second. It is then told late, or not at all.
- In a few tenths of a second at each seam. For single injections that is the first 2 to 7 s of a spell.
- Inside a function that may drop, send or change packets.

**Not tried.** Lanes cut by time would serve instances. A lapse could widen the bounds by its count.

**Test.** `CoarseNetwork.Open_N4150_*` shows the first.
