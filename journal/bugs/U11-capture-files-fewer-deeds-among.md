# U11: In capture files, fewer deeds among a NAT's lookalikes are found than at 207f277: 109, from 138.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

In capture files, fewer deeds among a NAT's lookalikes are found than at 207f277: 109, from 138. The rest are unknown.

**How to see it.** `random_lookalikes.py`, 1,200 chains

**Test.** `tests/bugs/captures/random_lookalikes.py --links --find --seeds 35 35`, which is expected to fail. That deed was unknown in 20 of 20 runs, and 207f277 found it in 20 of 20.

**Its class,** by a study (a model). In 200 chains, 56 deeds were found and 28 left unknown. None was vouched for, and no honest NAT was accused.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). In capture files, 109 deeds among a NAT's lookalikes are found, where an earlier release found 138.
Its plan, which is untried: Trace seed 35 against 207f277, and use TCP numbers and IP ids to tell lookalikes apart before doubting the family.
