# N351: a container's surge that begins in a spell outruns the kernel tagger, which drops all that it holds

Status: open

**Found by.** A developer (a model), while showing [K77](K77-surge-behind-held-packets.md) on the real programs. It is the part of that bug in which the sender is on the tagger's host.

**How it showed.** Six surges of 90,000 small datagrams, each begun in a spell, lost 24,553.

**Cause.** As K77. We had assumed that a tagger cannot slow a sender, but a socket's frame reaches the program on its sender's CPU.

**Fix.** One was built (`91efb3f`) and undone. Once 4,096 of a chain's packets waited, the program kept that CPU for up to 0.2 ms after each held frame, until the line was gone. The surges
then lost nothing, but other tenants paid for it ([N352](N352-brake-delays-another-tenant.md)), and so did a steered chain ([N353](N353-brake-drops-a-steered-chain.md)).

Its first forms braked short lines and TCP too, and 16 streams once fell to 346 Mbit/s. The next still counted TCP's lines as surges, and one stream read `tap_overflow` in three runs of four, against
none of three before. The machine was shared and noisy, so neither cause is proven. The last spared TCP. One run of that gave 1,616 and 996 Mbit/s for 1 and 16 streams;
three without it gave 1,821 to 2,415 and 1,343 to 2,454.

A brake would have to put the sender to sleep and leave its CPU free, as a full socket buffer does. That was not tried.

**Test.** `FloodedGatesTest.Open_K77_AFloodBehindHeldPacketsLosesNone`. `tests/bugs/kernel/surge_in_a_spell_loses_packets.py` shows it on the real programs, but only where the
sender is faster than the tagger, so CI does not run it.

**Cost.** None.
