# N2320: A chain's hold queues opened together and overflowed the ring of a veth with GRO, so packets were lost and the function was accused.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs, trying the first fix of H414.

**How it showed.** It breaks promises 1 and 4, and is what is left of H414. A sender on three CPUs lost 2,808 and 2,928 of 144,000 packets, and 3,315 of 108,000. Before the fix it lost 2,856 of 144,000.
One CPU that sent to six other chains of a trunk lost 6,320, 9,448 and 10,064 of 108,000, and to four, 5,372 of 192,000. All read `drop` at the function.
Five runs with `carries = "none"` lost nothing. Nor did four on a trunk that sent two trains in a row to each chain.

**Causes.** There were two.

1. `kMostPackets` bounded one queue. A chain has a queue for each CPU, and for each chain of its trunk that it talks to, and one spell opens them all.
2. A veth's ring is emptied by the CPU that first added to it. With no hold that is the sender's own, so it cannot send faster than the ring is emptied. After a hold it is the timer's CPU, which may put that work off.
   A sender on another CPU then runs ahead and fills the ring. One held packet is enough, so no limit on a spell could cure it.

**Fix.** The limit counts all the queues of a frame's chains. And on a host with such a ring, a local sender's frame waits until other CPUs are through with what its chain's spell let go.
A frame from a card counts as a part of that burst, and waits only if there is no room, since its CPU has a ring of its own to serve. The fence goes round once more for each packet let go, so that it outlasts the ring.

**What failed.** To only count local senders' frames too passed the tester's script in 6 runs of 6, but not the test. Probably what they had added kept the ring on the slow CPU after the fence was through.
The test was at first unsteady, until its bridge sent no IGMP reports through the slow CPU.

**Cost.** On such a host, a wait of a release's length for other CPUs' senders, and up to about 128 more laps of a fence for each spell.

**Ran.** The tester's script on four busy cores. Before the second fix, 5 of 6 runs lost 32 to 256 packets. After it none of 5 lost any, nor did one with a trunk.

**Tests.** `HarmTest.N2320_*` and `SlowCpuGatesTest.H414_N2320_*`.

**Review of the tests,** by a second model. Turning the bridge's IGMP reports off removes frames that no hold touches. The assertion is the same.
