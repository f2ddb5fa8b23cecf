# N8005: A chain is up to 6 s behind while its instances change twice a second.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of 144d76e4, where the chain fell ever further behind: 16 to 18 s after 45 s. These are not our own runs. In simulated time we saw 18.2 s.

**Cause.** Each change of instances makes the verifier subscribe anew and replay. The steady climb came from an error that grew with each replay ([N8004](N8004-churn-of-instances-hides-deeds.md)).

**What is mended.** That error is gone. The chain's age is now a sawtooth that does not climb, and peaks at 4.7 s in that story.

**What is left.** That is over the promised 2 s. Several replays in a row can make no progress, and we have not traced why. It is neither the wait for a joining tagger's first record, nor the further replay 6 s after each leave. Taking those out gave 4.7 and 4.8 s.
The whole fix is to add and remove sources in the running verifier.

**Test.** `InstancesThatKeepChanging.N8005_*` fails without the fix, and `InstancesThatKeepChanging.Open_N8005_*` shows the rest. `tests/bugs/history/churn_of_instances_stops_verdicts.py` is the tester's script. It allows 6 s, and peaked at 5.7 s in one run on busy cores.
