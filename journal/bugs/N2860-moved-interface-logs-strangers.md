# N2860: A tagger logged the frames of an interface that had moved to another namespace, if a watched one had its index.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), reading the code for [U44](U44-tagger-tcx-program-stays-good.md).

**How it showed.** In a test of the kernel programs, a watched veth moved away and a new one took its name and index. The tagger logged what the old one sent. No exit would see that, so it would read `drop`. It was not run in a cluster.

**Cause.** A tagger's tcx program stays on the interface, and knew it only by its index. Each namespace has its own indexes.

**Fix.** The program passes over every frame of another namespace than its tagger's. Witnesses and exits have links, which they close as soon as they hear of the move.

**Cost.** Two reads of the kernel's memory for each frame at a tagger's hook. It was not measured.

**Test.** `SentGatesTest.N2860_*`.
