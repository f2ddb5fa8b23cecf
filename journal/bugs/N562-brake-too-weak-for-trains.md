# N562: one socket that sent whole trains outran the brake, and the tagger dropped its packets

Status: fixed

**Found by.** A tester (a model), trying [N351](N351-local-surge-loses-packets.md)'s brake. That bug's tests cut trains before the tagger, which hid it.

**How it showed.** A container with default offloads sent trains of 60 datagrams from one socket. The tagger dropped up to 96,660 of 600,000, and 197,052 if a later device cut the trains.

**Cause.** HTB charged 25 µs for a frame, but the line and its room count packets.

**Fix.** A chain has eight queues, which charge a frame as 1, 2, 4 and so on to 128 packets. The tester's script then lost none, nor with trains of 50 × 1,200 bytes, cut later or not, nor with all lengths mixed.
The queues run side by side, so a sender that loads all eight evenly may go eight times as fast.

Departure times with the `fq` qdisc would be exact, but our kernel lacks it. A clone for each packet would have Linux 6.1 cut up every clone.

Adding a class takes longer the more there are: 0.1 s for 1,000, 2.7 s for 4,000, and over seven minutes for 44,000. So only chains with a plain `rx` point now get queues, and only 512 of them.

**Test.** `SurgingGatesTest.ATrainIsBrakedForEachOfItsPackets`, and `tests/bugs/kernel/surge_in_a_spell_loses_packets.py --trains`, which lost 147,900 of 540,249 before.

**Cost.** A train's bytes are weighted too, so full-sized trains go at about 14,000 packets/s while braked. A socket with a buffer of megabytes may sleep for some tenths of a second after the line has gone.
Chains past the 512 have no brake ([K77](K77-surge-behind-held-packets.md)). The program uses no new helper, and has been loaded only on Linux 7.3.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.

**Its script** waits for a held packet before each surge. It watched only the first queue, and hung once queues were fitted to their spells, since a chain that has surged gets a longer one. It now watches all.
