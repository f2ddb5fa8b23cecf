# N8004: While instances keep joining and leaving, about 10 s of deeds at a time get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 144d76e4, by chance: 48 to 107 of 240 to 375 deeds, with a false `tagger_restarted`. These are not our own runs.
In simulated time, five changes a second hid 48 of 300 deeds, from the 33rd second on.

**Cause.** Each change of instances makes the verifier replay from a checkpoint. A replay dates the saved core by the taps' clocks, and adds their error to what that core already had. That error ends 3.5 s after a replay, but changes that came sooner
handed it on, so it grew without bound. The last step is from reading. With an error of seconds, blocks are judged so late that a checkpoint still begins in a tagger's former log after the list with which it rejoined is forgotten. Its new log then reads as a restart, and the core is given up.

**Fix.** A verifier that replays its own checkpoint is on the same timeline, and knows the core's present exactly. It needs the taps only to agree, and adds no error. One from an earlier owner ends when it would have.

**What failed.** Our first story, with two changes a second and outages of the verifier, did not show it. We also thought of letting a replay finish before the next list is taken up. But a tap that has heard of a later list gives such a verifier nothing.

**Cost.** None. Nothing more is stored.

**Test.** `InstancesThatKeepChanging.N8004_*` has that story, and passed with 40 seeds. `tests/bugs/history/churn_of_instances_hides_deeds.py` is the tester's script, and told all 250 deeds in one run. It has no mark, since it shows only by chance.
