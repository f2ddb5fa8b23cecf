# N6550: After a hold device is deleted or set down, a CPU spins for a second for the frames that it lost.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md). It came with [N1686](N1686-stalled-cpu-reorders.md)'s fix, before which the wait was 50 ms.

**How it showed.** A frame was held, its queue or the hub was deleted or set down, and the connection's next frame came on another CPU. That CPU ran nothing else for 0.92 to 0.98 s, in 7 of 10 cases, at `rx` and `tx`.

**Cause.** A lost frame looked just like one on a stalled CPU.

**Fix.** Once a queue is 1 ms late, a CPU waits on only if the queue's device, the hub and the fences' device are running. It reads their state, since Linux takes a device out of the programs' map only after a grace period, which the spinning CPU holds up.

**Left.** No device's state shows a qdisc or filter that was removed. That is a part of [N6551](N6551-a-stall-spreads-to-other-cpus.md).

**Test.** `HarmedGatesTest.N6550_*`.
