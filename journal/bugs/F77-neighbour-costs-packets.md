# F77: a busy neighbour cost a quiet chain 1 to 3% of its packets in a kernel tagger

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Twice, beside 190,000 packets/s. There was no script. Mine reached only 147,000, where the quiet chain lost nothing on `9bb1a7a` either.

**Cause.** From the code: all chains shared one queue by time, one deadline and one stock of tickets. A flood's backlog made the process late for all, and used
up the tickets, and either dropped the quiet chain's held packets.

**Fix.** Lateness drops nothing (K75). Each chain has its own line, and they take turns of 32 frames. A long line may take three quarters of the tickets, so a
short one always has room.

**Test.** `FloodedGatesTest.AFloodFlowsInOrderAndCostsAnotherChainNothing` fails without the reserve. `LinesTest.ABacklogDelaysAnotherLineByOneTurnAtMost`.
Beside a flood that overran its own line, the quiet chain got 6,000 of 6,000.

**Cost.** While a flood has the process `max_delay` behind, no chain begins a spell.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodDoesNotEndAnotherChainsSpell` stands in the place of its library tests.
