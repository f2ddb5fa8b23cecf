# N3065: If an instance's tap is cut off for over 30 s while its chain is behind, drops there from before the cut get no finding.

Status: limit
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise 4 lets a tap's trouble excuse only its own time. The tagger was cut off from 2 to 20 s. One of two witnesses was cut off from 18 to 27 s, and the verifier was killed at 19 s.
That instance had dropped 20 packets from 4 to 9 s. None got a finding, and they read `tap_blind`, though no tap restarted (2 runs). Without the witness's cut all were told (1 run). 518afbab has it too (1 run).
In a random run the excuse began 28 s before the witness's trouble.

This entry was "If an instance's witness is cut off while a chain with a backlog changes verifiers, drops from long before the cut get no finding."

**Cause.** A chain goes on without a silent instance, and so loses all of its log that is not yet recovered. That needs no change of verifiers.

**Partly fixed.** If packets had waited 10 s for their verdicts when the instance was missed, it gets 30 s to answer. That time starts again while another stage holds the chain up. The tester's script passed on the real programs (2 runs).

**What failed.** At first the backlog counted from where a replay begins, which on a quiet chain is up to 20 s before the last verdict. An instance that died with its verifier then kept the chain behind for 30 s.
And a tap that answers but has lost its log was waited for too, which `NetworkFaults` caught.

**Cost.** A chain with such a backlog and a dead instance catches up 30 s later, unless the instance is taken away.

**What is left.** A shorter backlog, a longer cut, or a change of path meanwhile ([N3403](N3403-spared-instance-prolongs-new-paths-gap.md)). Until it answers, a tap that is cut off looks like a dead one, and to wait for ever would let one dead instance stop a chain's verdicts. The time is told as `tap_blind`.

**Test.** `Instances.N3065_*`. We saw the first fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.

**Proof of the limit.** Until a tap answers, the verifier sees the same of one that is cut off and one that is dead. If it waits for ever, one dead instance stops the chain's verdicts, against promise 6.
So it gives up after some time, and a longer cut finds those blocks with final verdicts, which promise 5 keeps. They are `tap_blind`, with an incident. `Instances.N3065_ALongOne*` holds each untold drop to such a verdict.

**Review of the proof,** by a second model. Accepted. It shows that some limit must exist, and the 30 s are a choice. So is the much shorter wait when the backlog is under 10 s, which gives up at most that backlog.
