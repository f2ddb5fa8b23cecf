# U38: Honest capture files with holds have fewer clean packets than at 207f277: 75,400, from 86,700.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Honest capture files with holds have fewer clean packets than at 207f277: 75,400, from 86,700. See also the costs of N821 and N1371.

**How to see it.** `random_holds.py`

**Test.** `Accounting.U38_*`, which we did not run without the fix. It replaces a threshold on seed 24 of that script, whose keys are random. That passed 4 of 4 runs, with 84 to 88% clean where it was printed. Before, in 20 taggings, 444 to 965 of that link's 1,500 packets were clean. With 207f277, 1,111 to 1,484 were.

**Cause and fix.** A run whose last packet had changed places was called lost, as in [N1500](N1500-reordering-without-entry.md). Seeds 1 to 300 now have 126,080 clean packets of 202,500. They had 109,041 before, and 123,982 with 207f277 (one run each).
