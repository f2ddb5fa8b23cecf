# N352: the brake on one tenant's surge delayed another tenant's packets by up to 28 ms

Status: fixed

**Found by.** A tester (a model), on [N351](N351-local-surge-loses-packets.md)'s fix. No release had it.

**How it showed.** The other tenant's packets came in on the surge's CPU. About 45 of 7,500 took over 10 ms, against none without the brake.

**Cause.** The brake spun in a soft interrupt, for up to 0.2 ms a frame. One send was 120 frames in a row, so all else on that CPU waited 24 ms.

**Fix.** That brake is gone, and N351 now has one that keeps no CPU. A tenant that loses its own surge is the lesser harm than one that can hold up others at will.

**Test.** `tests/bugs/kernel/brake_delays_another_tenant.py`. It measures delays and needs four CPUs, so CI does not run it. The bug is a delay, so no form of it is free of speed.
A test that counted the braked sender's sleeps failed three runs in five on a busy machine, and was dropped. In CI, `SurgingGatesTest` counts the frames that wait in the brake's queue.

**Cost.** None.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.
