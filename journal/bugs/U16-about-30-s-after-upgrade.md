# U16: For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with packets: 0 and not counted.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

For about 30 s after an upgrade, a lost core or a move under tampering, real deeds are shown as sequels with `packets: 0` and not counted. So were 10 to 17% of deeds under overlapping faults.

**How to see it.** `tests/live_check` allows it

**Test.** `AMove.Open_U16_*`: after 5,000 drops and a move, one injection is only a sequel.
