# N6552: Three CPUs that wait for each other's held frames all stand still for a second.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md). It takes no fault and no privilege: three connections of one chain, two of which change their CPU every three packets.

**How it showed.** On four idle cores at a `tx` point, a sender stopped for over half a second, and at most 1.1 s, in 3 of 18 runs of 3 s. With a gate that was nearly always shut and no further queues, it did in 7 of 8 on three cores.

**Cause.** A CPU that cannot park its frame looked only whether the one that it waits for waits for it. So a ring of three ended only by the limit, which [N1686](N1686-stalled-cpu-reorders.md)'s fix had raised to 1 s.

**Fix.** It follows the waits for up to 16 CPUs. The same runs then had no such stop, in 18 and 8, and the longest was 49 ms; that build also had the trial in N6553. Without it, the test passed 24 of 24 runs. A ring is still broken by overtaking, which is [N6553](N6553-moving-connections-are-overtaken.md).

**Test.** `NoisyGatesTest.N6552_*`, which shows it only on three CPUs or more. The waits have since [been removed](../no-cpu-waits.md).
