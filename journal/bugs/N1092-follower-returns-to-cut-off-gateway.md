# N1092: a follower can leave a sound gateway that is slow to start, and go back to a cut-off one for 10 s

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Its gateway was cut off in mid-stream, and the other's link stalled for 2 s just as it moved. It said that it was behind, and skipped nothing. A backlog alone did it in 1 of 3 runs.

**Cause.** A regression of [N935](N935-follower-leaves-sound-gateway.md). The cut-off gateway still gives an age, so it counts as in touch, and the next gets only 0.3 s to give one.

**Fix.** Every stream now says `all_groups_answer: false` while a group is silent, and the follower believes that over the age. Giving it only to streams of incidents had not mended the script, which follows verdicts.

**Test.** `tests/bugs/clients/follower_returns_to_cut_off_gateway.py`.
