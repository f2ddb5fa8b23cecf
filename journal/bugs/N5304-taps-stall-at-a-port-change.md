# N5304: On a heavily loaded machine, the taps of a server whose ports change sometimes fall silent for seconds.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud`, two or three times in three of its runs of five minutes, at a load of 50 to 120 on 32 cores. [bench-cloud.md](../bench-cloud.md) has the runs.

**How it showed.** A tagger and an exit lost the race to a new port ([N5303](N5303-a-missed-frame-doubts-the-whole-side.md)). At worst the verifier went on without the tagger, and its blocks read `no_evidence`. One spell cost up to 1.5% of a run's coverage, and three deeds.

**Cause.** The thread that reads the ring and answers pulls also asks Linux about interfaces, and so waits for the lock that all network namespaces share. One port change makes a series of such calls, and each waits anew.
The taps' kernel stacks were sampled through 200 s of `bench cloud --seed 8`, at a load of 120 to 155. That thread was blocked 21 times for over 0.25 s, and for 0.98 s at most. No spell of several seconds came.

| Where it waited | Of 224 samples |
|---|---|
| Listing all interfaces | 123 |
| Asking about one | 32 |
| Asking tcx for its programs | 28 |
| Other lists, of queues or filters | 26 |
| Attaching and the rest, with grace periods | 15 |

By reading, the lists of all interfaces are those of `Gates::look_for_room`. A tagger makes them at any interface's news, and rests after them by its CPU time, which a wait does not add to.

**Plan.** Find the room on the auditor's thread, which would take away over half of these waits. A hold must then be no larger than a new queue allows until the answer has come.

**Test.** None but `bench cloud`.
