# N351: a container's surge that began in a spell outran the kernel tagger, which dropped all that it held

Status: fixed

**Found by.** A developer (a model), while showing [K77](K77-surge-behind-held-packets.md) on the real programs. It is the part of that bug in which the sender is on the tagger's host.

**How it showed.** Six surges of 90,000 small datagrams, each begun in a spell, lost 24,553.

**Cause.** As K77. We had assumed that a tagger cannot slow a sender, but a socket's frame reaches the program on its sender's CPU.

**Fix.** Once 4,096 of a chain's packets wait, the program keeps that CPU for up to 0.2 ms after each held frame, until the line is gone. That slows the chain to under the process's pace, and more
so the longer the line is. It spares frames that no socket owns, TCP's, and any on the CPU on which the process is writing, where answers to its own frames would make it wait for itself.

Our first forms braked short lines and TCP too, and 16 streams once fell to 346 Mbit/s. The next still counted TCP's lines as surges, and one stream read `tap_overflow` in three runs of four, against
none of three before. The machine was shared and noisy, so neither cause is proven. Now TCP alone never makes a surge. One run of that gave 1,616 and 996 Mbit/s for 1 and 16 streams, with no overflow;
three before the fix gave 1,821 to 2,415 and 1,343 to 2,454.

**Test.** `SlowCpuGatesTest.ASocketsSurgeBehindHeldPacketsLosesNone` and `tests/bugs/kernel/surge_in_a_spell_loses_packets.py` failed before.

**Cost.** During a surge, other packets in that CPU's backlog wait too. With receive steering on the sender's interface, that is another CPU's backlog, which may overflow; this was not tried, and nor
was Linux 6.1. The surge's packets still wait past `max_delay`.
