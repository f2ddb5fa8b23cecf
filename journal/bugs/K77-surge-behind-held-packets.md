# K77: a surge that comes during a spell, faster than the kernel tagger can write it back, waits past `max_delay` and is in the end dropped

Status: fixed

**Found by.** The project's own documents.

**How it showed.** 16 TCP streams at full speed, or one flood. Packets behind held ones were dropped after 20 ms, or at 16,384.

**Cause.** Once one packet is held, all later ones of its connection must follow it through the process. If they come faster than it writes, the line grows
without end. The tagger cannot slow a sender on another host, cannot let a later packet pass, and has finite memory.

**Fix.** [The kernel holds the frame](../holding-in-the-kernel.md), a surge ends its spell early, and a saturated CPU begins none.

**Test.** `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` and the flood tests beside it, `SaturationTest`, and `tests/bugs/kernel/surge_in_a_spell_loses_packets.py`.
