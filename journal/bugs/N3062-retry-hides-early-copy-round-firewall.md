# N3062: A blocked packet whose copy went round its firewall early can still read clean, if a retry of it passes.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** It is what is left of N2800, and breaks the same promise. A link copied 20 packets to the exit, and gave each to the firewall 100 ms later, which blocked it. An identical retry passed in between.
For 7 and 8 of them both blocks were vouched for, and the copy read `inject` (2 runs). With the retry blocked too, all were `reroute` (1 run). 518afbab has it too, for 14 (1 run).

**Cause.** Three, each found in random logs.

- N2800's mark went on with the next identical packet to leave a hop, which was the retry.
- A packet that reached its firewall after the copy came out, but in the same tick, got no mark.
- A retry that passed the firewall took the blocked packet's entry, so the finding was given to neither.

**Fix.** The mark goes on with each of the class's exits, until the class is cut or the packet's limit has passed. The firewall itself gets it too. If the marked entry seems to have left while a later copy is still owed, the finding is about the marked one.

**What failed.** At first the firewall's mark overrode N1425's reason, which that bug's test caught.

**Cost.** A replay among identical packets of which a firewall has just blocked one reads `reroute`, with `inject` under `or`.

**Test.** `OtherWays.N3062_*`. The tester's script passed on the real programs (2 runs). We saw the test fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.
