# N141: a generic `xdp.frags` program at a kernel tagger's point stopped the chain's traffic

Status: fixed

**Found by.** A tester (a model). The fix for F115 caused it.

**How it showed.** With a program that only passes, about 270 of 4,000 packets arrived (the tester's runs).

**Cause.** The tagger knew a returning frame by its address and socket. Linux gives such a program a copy, which has neither. So the frame was held again, behind itself.

**Fix.** A received frame also bears a random secret and its label's number in `skb->cb`, which a copy keeps. Either sign is enough, and the stamp is wiped
on return. Holding nothing behind an XDP program would have cost all coverage there. Losing both signs at once was [N144](N144-copied-and-overwritten.md), whose fix avoids the copy and replaces the stamp.

**Test.** `GatesTest.AnXdpProgramMayCopyAHeldFrame` failed before. The tester's script now delivers 4,000 of 4,000, in order.

**Cost.** Two more loads for each frame. The changed program was loaded only on Linux 7.3; it uses no new helper.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.NothingIsHeldBesideAGenericXdpProgram` stands in the place of its library tests.
