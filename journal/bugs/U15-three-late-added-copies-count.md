# U15: Three late or added copies count as overtaking, so what an honest queue then holds for 400 ms reads drop.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Three late or added copies count as overtaking, so what an honest queue then holds for 400 ms reads `drop`. Seen live when starved, and in 88 generated histories. The generator and oracle now allow it.

**How to see it.** no test that fails

**Test.** None yet.
