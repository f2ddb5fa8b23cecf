# U45: An inline tagger leaves one merged TCP frame in 65,535 uncut, so that it is lost, and RealFunctionsInNamespaces fails.

Status: fixed
Class: HARM

**Found by.** CI, twice, as a failure of `RealFunctionsInNamespaces`. A developer (a model) traced it. Our first guess, a change since 27175e74, was wrong: that has it too.

**How it showed.** CI kept no output. We ran six copies on two cores, beside up to eleven busy loops. 8 of 38 runs had a block of unknown contents (`tap_overflow` at the firewall). In all 8 the witness had logged that a datagram of 2,450 or 6,014 bytes exceeded the MTU: two or five segments in one frame.

**Cause.** A merged frame is cut only if its checksum was left to a card. In one of 65,535 that unfinished checksum happens to be the right one too, and the frame was then taken for a sound jumbo frame. Load makes it likelier: TCP merges less at a time on a slow path, and the script runs its clients again while no block is clean.

**Fix.** Such a frame is read as the last long frame of its sender was, or else the last of its chain. Only a chain's very first long frame can still be mistaken.

**Cost.** A table of 64 KiB for each inline tap.

**Test.** `Unmerger.U45_*`.

**Ran.** That test, which fails on 27175e74. With the fix, 38 of 39 runs of the script passed, under a lighter load. The other met [N2180](N2180-short-merged-frame-is-lost.md).

**Another way to fail.** 9 of those 38 runs ended with "no block is clean". The jitter of each was over 20 ms in its last round, against a `max_delay` of 3, so that is the right answer for so starved a machine. We cannot say which of the two CI met.
