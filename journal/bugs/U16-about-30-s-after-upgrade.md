# U16: For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with packets: 0 and not counted.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with `packets: 0` and not counted. So were 10 to 17% of deeds under overlapping faults.

**How to see it.** `tests/live_check` allows it

**Test.** `AMove.Open_U16_*`: after 5,000 drops and a move, one injection is only a sequel.

**Cause.** A checkpoint has room for some 1,600 missing packets. Any extra packet of the next 30 s may be one of the others, come late. A new path does the same if it cannot take their names (H105).

**Tried, and undone.** A developer (a model) put the names of up to 32,768 forgotten missing packets into Bloom filters in `Matching`. The test then counted the injection, and still not a late packet.
But the filters lost their names at a renaming, so in 10 of the `Histories` a new key changed the answers. A next attempt should add each packet's next name too, as `Counter::shed` does.
`Overflow.WithOneDropInIt*` must then expect a counted injection.

**Its class,** by a study (a model). The verdict is `tampered`, with the right kind and hop. Only `packets` is low, and the manual calls a sequel a possible deed of its own. That is from reading.

**Its class was OTHER** until a review of 144d76e4 (by a model, from reading). For 30 s after many losses and a move or an upgrade, real deeds read `packets: 0`. Filed as a smaller fault, but it is a miscount.
Its plan, which is untried: Keep Matching's forgotten_to_ for each hop, and put forgotten names, under both keys, into a filter, so that only a packet which may be one of them is a sequel.
