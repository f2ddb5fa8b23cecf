# N5304: On a heavily loaded machine, the taps of a server whose ports change sometimes fall silent for seconds.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud`, two or three times in three of its runs of five minutes, at a load of 50 to 120 on 32 cores. [bench-cloud.md](../bench-cloud.md) has the runs.

**How it showed.** A tagger and an exit lost the race to a new port ([N5303](N5303-a-missed-frame-doubts-the-whole-side.md)). At worst the verifier went on without the tagger, and its blocks read `no_evidence`. One spell cost up to 1.5% of a run's coverage, and three deeds.

**Cause.** Not traced. By reading, a tap attaches and asks Linux about interfaces on the thread that also answers pulls. That waits for a lock which all network namespaces share, and for grace periods, and other tests were making and deleting namespaces.
A probe of that lock saw waits of 0.11 to 0.14 s four times in a minute, but no spell fell in that minute.

**Plan.** Time those calls in a spell. If they are the cause, make them on another thread.

**Test.** None but `bench cloud`.
