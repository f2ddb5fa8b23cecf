# N140: a kernel tagger can reorder a few held packets on a busy host with `rps_default_mask` set

Status: open

**Found by.** A tester (a model), trying the [reworked tagger](../holding-without-harm.md). `9bb1a7a` did not have it.

**How it showed.** At a `tx` point, beside other load, 175 of 120,000 packets were lost and 5 reordered (the tester's run).

**Cause.** The hold device got receive steering, so a fence and its frames went to different CPUs. The process took a sent frame for landed once
the fence was back, and the program dropped the frame when it came.

**Fix.** Mended: the process waits for every frame itself, so none is lost. It also clears the device's `rps_cpus`. Left: only `/sys` has that setting, and a node
that is not root, like the packaged one, may not write there. A frame can then be passed in a backlog that its fence never saw.
With the setting cleared, the tester's script lost nothing, but three runs still counted 1 or 2 of 120,000 out of order; one control run counted none.
With its sender kept to one CPU, three runs counted none. So the likely cause is the sender moving between CPUs with long backlogs, but that was not traced.

**Test.** `SteeredGatesTest.AFrameThatComesBackAfterItsFenceIsNotLost` and `TheHoldDeviceSteersNothing` failed before. `Open_N140_NorDoesItIfSysCannotBeWritten` shows
that the steering stays; the reordering itself is too rare for a test.

**Cost.** If an earlier hook at a `tx` point drops a held frame, its chain stays in line for 0.5 s, as it already did at an `rx` point.
