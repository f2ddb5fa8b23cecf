# Q14: Where `membarrier` is refused, every reload loses its logs.

Status: fixed
Class: CLEAN

**Found by.** A model that read 0.7.0. Another showed it on the real programs, by refusing the call with seccomp, as a kernel with tickless CPUs does.

**Cause.** The predecessor waits for its running programs before it reads the last of its ring, and handed nothing over if that call failed.

**Fix.** It waits by updating a map of maps (`kernel/grace_period.h`), which every kernel allows to whoever may load the programs. The product no longer calls `membarrier`.
To sleep for 0.1 s instead, as was proposed, would be wrong whenever a CPU stands still for longer ([Q25](Q25-freed-entry-and-stalled-cpu.md)).

**Test.** `PortsTest.Q14_*`, and the tester's script, which is not in the tree. We had no tickless kernel.
