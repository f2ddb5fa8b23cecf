# H403: A tc filter that classifies only some packets at a tagger's rx point makes the tagger reorder a tenth of a connection's packets.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** With one u32 filter that gave short packets a class, 2,124 to 2,696 of 20,000 packets were overtaken.

**Cause.** A filter that matches ends the hook, so those frames never met the program that holds. The tagger gave up only if no frame got there.

**Fix.** No spell begins at an `rx` hook that has any filter or program but taps' and plain mirrors. If a frame misses the last filter all the same, its chain is distrusted ([holding on evidence](../holding-on-evidence.md)). A filter that is added during a spell is [K83](K83-held-frames-seen-twice.md).

**Cost.** A lone chain is no longer clean at an `rx` point with another's harmless program, since nothing shows that it is harmless. A `tx` point works.

**Test.** `RxHarmTest.H403_*`.

**Ran.** The tester's script: 0 of 20,000 were overtaken.
