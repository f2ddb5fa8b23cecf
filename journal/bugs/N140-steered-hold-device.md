# N140: a kernel tagger could reorder a few held packets on a busy host with `rps_default_mask` set

Status: fixed

**Found by.** A tester (a model), trying the [reworked tagger](../holding-without-harm.md). `9bb1a7a` did not have it.

**How it showed.** At a `tx` point, beside other load, 175 of 120,000 packets were lost and 5 reordered (the tester's run).

**Cause.** The hold device got receive steering, so a fence and its frames went to different CPUs. The process took a sent frame for landed once
the fence was back, and the program dropped the frame when it came. A frame could also be passed in a backlog that its fence never saw.

**Fix.** The process waits for every frame itself, and nothing that it writes is steered. It writes through a second queue of the device, which it has detached. Such frames bear
the number of a queue that the device lacks, and `get_rps_cpu` leaves those alone, with no warning if the device has one queue.

The first fix cleared `rps_cpus` through `/sys`, which the packaged node may not write, and which any tool may set again. With that, three runs of the tester's script still counted 1 or 2 of 120,000
out of order, and none with its sender kept to one CPU. Linux itself reorders what a sender sends from two CPUs, so that is the likely cause, but it was not traced.

**Test.** `SteeredGatesTest.TheHoldDeviceSteersNothing` failed before. It replaces two tests that read `/sys`: a filter now drops whatever reaches the CPU to which the device would steer.
`NoFrameOfManyConnectionsIsLost` is the earlier test of the losses, renamed.

**Cost.** If an earlier hook at a `tx` point drops a held frame, its chain stays in line for 0.5 s, as it already did at an `rx` point.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `SteeredGatesTest` stands in the place of its library tests.
