# N1092: a follower can leave a sound gateway that is slow to start, and go back to a cut-off one for 10 s

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** Its gateway was cut off in mid-stream, and the other's link stalled for 2 s just as it moved. It said that it was behind, and skipped nothing. A backlog alone did it in 1 of 3 runs.

**Cause.** A regression of [N935](N935-follower-leaves-sound-gateway.md). The cut-off gateway still gives an age, so it counts as in touch, and the next gets only 0.3 s to give one.

**Fix.** A developer (a model) had a stream of incidents say `all_groups_answer: false`. That did not mend the script, which follows verdicts, and their streams have no such member. It was not kept.
N935's fix stays, since that bug delayed incidents by up to 30 s again and again. Left to try: give streams of verdicts the member too.

**Test.** `tests/bugs/clients/follower_returns_to_cut_off_gateway.py`, expected to fail.

**Cost.** None.
