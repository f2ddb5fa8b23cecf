# U38: Honest capture files with holds have fewer clean packets than at 207f277: 75,400, from 86,700.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Honest capture files with holds have fewer clean packets than at 207f277: 75,400, from 86,700. See also the costs of N821 and N1371.

**How to see it.** `random_holds.py`

**Test.** `tests/bugs/captures/random_holds.py --mostly-clean --seeds 24 24`, which is expected to fail. In 20 taggings, 444 to 965 of that link's 1,500 packets were clean. With 207f277, 1,111 to 1,484 were.
