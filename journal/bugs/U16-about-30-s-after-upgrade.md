# U16: For about 30 s after an upgrade or a lost core, or a move or new path that meets a new key or very many drops, injections are shown as sequels and not counted.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with `packets: 0` and not counted. So were 10 to 17% of deeds under overlapping faults.

**How to see it.** `tests/live_check` allows it

**Cause.** A checkpoint has room for some 1,600 missing packets. Any extra packet of the next 30 s might be one of the others, come late, and so was not counted.

**Partly fixed.** The names of forgotten missing packets go into Bloom filters, up to 32,768 of them, at 3 bytes each in memory and in a checkpoint. An extra packet that is in none is counted.

**What is left.** A core that is lost, or was saved by an earlier release, has no such names. A filter cannot follow the renaming at the end of a new key's overlap. Nor does a new path take over 1,024 names, or any under another key (H105).

**Test.** `AMove.U16_*` failed without the filters. `AMove.Open_U16_*` shows the new key.
