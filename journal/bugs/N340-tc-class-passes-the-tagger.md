# N340: frames that a tc filter on the sender's host has put in class `:c302` pass a kernel tagger unlogged, and read `inject`

Status: open

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** All 200 packets of a container with `flowid 1:c302` were accused. `9bb1a7a` did not have it.

**Cause.** N245's fix marks a held frame on its way back with that `tc_index`, so that another tagger at the same hook lets it by. A classifier sets the same field, and it survives a veth.

**Fix.** None yet. N245's fix is kept, since its bug lost and reordered packets. The mark needs a part that a sender cannot set. Linux clears a frame's priority and mark as it crosses into another namespace, so either may serve, but earlier filters would see it. That was found too late to be tried.

**Test.** `tests/bugs/kernel/tc_class_hides_from_tagger.py`.

**Cost.** None.
