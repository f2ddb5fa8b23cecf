# N7500: A flood that changes its CPU during a spell can overrun a short shaper on the tagger's host, and lose packets.

Status: open
Class: HARM

**Found by.** A tester (a model), [trying parking](../trying-parking-and-the-keeper.md). Its author had named the risk.

**How it showed.** An even flow took up to 80% of `tbf rate 20mbit burst 2000 limit 2500`, changed its CPU every 40 packets, and met spells of 3 ms. It lost 12 of 12,702 packets at `rx`, and 72 of 16,050 at `tx`.
It lost none on one CPU, and none with no tagger. The tagger distrusted nothing. Such a loss would read `drop`, as in [N2323](N2323-release-overflows-short-shaper.md). No verifier ran.

**Cause.** A spell ends once it has filled the room of the host's shortest queue. Parked frames can only ask for that, and its CPU hears of it as the next plug leaves, up to 4 ms later. All that came meanwhile then leaves in batches, 32 to 128 µs apart.
Before parking, the new CPU spun, and so slowed the sender. It takes a queue that holds less than about 8 ms of the flow. By the code, N2323's rule then halves the chain's holds.

**Options.** None was built.

- Where the room is short, make the part of a spell that is still to come of plugs of 256 µs. That needs a dozen more timers, and more entries than a short queue keeps spare.
- Let the new CPU end the spell. It would then run another's queue, which parking exists to prevent.
- Pace the batches. A program does not know the shaper's rate, and at the flow's own it would never catch up.

**Test.** `ShaperHarmTest.Open_N7500_*`, which showed it in 40 runs of 40.
