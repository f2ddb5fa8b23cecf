# N6102: At a `tx` point, a local TCP sender and the CPU that it waits for could spin for each other for 50 ms.

Status: fixed
Class: HARM

**Found by.** A developer (a model), when [N1686](N1686-stalled-cpu-reorders.md)'s fix made a wait that runs out distrust the chain. `BothWaysGatesTest.P9_*` then failed at `tx` in 10 of 10 tries. Before, such a wait ended in silence.

**Cause.** TCP sends from a softirq with its socket locked, and its frame may then wait for another CPU's. If that CPU is delivering to the same socket, it spins for the lock, and cannot say that it waits.
We did not trace the lock itself. The other CPU neither ran its timer nor emptied its backlog for a second, was in no wait of ours, and never did so at `rx`.

**Fix.** A frame of a TCP socket's is parked once the other's queue is 0.1 ms late, and any other after 1 ms.

**Test.** That one.
