# N353: with receive steering, the brake on a surge made the kernel tagger lose up to half of a chain's packets

Status: fixed

**Found by.** A tester (a model), on [N351](N351-local-surge-loses-packets.md)'s fix. No release had it.

**How it showed.** A surge of 0.15 s and then 20,000 packets/s lost 32 to 47%, in three runs of three. Without the brake all arrived.

**Cause.** The brake spun on the steering CPU and not the sender's. The frames that the tagger wrote back waited in that CPU's backlog too.

**Fix.** That brake is gone, as [N352](N352-brake-delays-another-tenant.md) says. The script then delivered all 207,762.

**Test.** `tests/bugs/kernel/brake_drops_a_steered_chain.py`. It needs cores of its own, so CI does not run it: on busy ones, at low priority, the starved tagger lost packets in one run of five.
CI runs `SurgingGatesTest.ASurgeThatIsSteeredToAnotherCpuIsBrakedAtItsSender`, which counts frames. It sends from one small socket, so it shows that the brake works under steering, and not the script's overflow.

**Cost.** None.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.
