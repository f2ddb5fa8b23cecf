# N1540: a crowd of 1,500 servers had not recovered 90 s after losing a tenth

Status: open
Class: LATE

**Found by.** A developer (a model), in one run of `bench crowd --servers 1500 --chains 10000 --seconds 5 --faults tenth` on an overloaded machine. Another gave the class.

**How it showed.** Every chain was claimed, but one that was followed stayed behind. The controller had also taken 65 chains from live verifiers while chains were being added.

**Cause.** Not traced. It may be the lab's. See [crowd.md](../crowd.md).

**Test.** That command, which needs more than CI has.
