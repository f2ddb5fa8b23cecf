# N2320: A chain's hold queues open together and overflow the ring of a veth with GRO, so packets are lost and the function is accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs, trying the first fix of H414.

**How it showed.** It breaks promises 1 and 4, and is what is left of H414. A sender on three CPUs lost 2,808 and 2,928 of 144,000 packets, and 3,315 of 108,000. Before the fix it lost 2,856 of 144,000.
One CPU that sent to six other chains of a trunk lost 6,320, 9,448 and 10,064 of 108,000, and to four, 5,372 of 192,000. All read `drop` at the function.
Five runs with `carries = "none"` lost nothing. Nor did four on a trunk that sent two trains in a row to each chain.

**Cause.** Only read. `kMostPackets` bounds one queue. A chain has a queue for each CPU, and for each chain of its trunk that it talks to, and one spell opens them all at the same instant.

**Test.** `tests/finds/plane/release_on_several_cpus_overflows_ring.py`.

**Mended in part.** The limit of 128 now counts all the queues of a frame's chains (`HarmTest.N2320_*`). That script then lost nothing in four runs, nor did the one with a trunk. In a fifth, on cores that were shared with an emulator and two other clusters, it lost 104 of 108,000. Probably other CPUs added their packets to the ring before the first had emptied it. So any burst takes room that others may need, as in N2323. The trunk's chain was 42% clean in its run.
