# N7500: A flood that changes its CPU during a spell can overrun a short shaper on the tagger's host, and lose packets.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying parking](../trying-parking-and-the-keeper.md). Its author had named the risk.

**How it showed.** An even flow took up to 80% of `tbf rate 20mbit burst 2000 limit 2500`, changed its CPU every 40 packets, and met spells of 3 ms. It lost 12 of 12,702 packets at `rx`, and 72 of 16,050 at `tx`.
It lost none on one CPU, and none with no tagger. The tagger distrusted nothing. Such a loss would read `drop`, as in [N2323](N2323-release-overflows-short-shaper.md). No verifier ran.

**Cause.** A spell ends once it has filled the room of the host's shortest queue. Parked frames can only ask for that, and its CPU hears of it as the next plug leaves, up to 4 ms later. All that came meanwhile then leaves in batches, 32 to 128 µs apart.
Before parking, the new CPU spun, and so slowed the sender. It takes a queue that holds less than about 8 ms of the flow. By the code, N2323's rule then halves the chain's holds.

**Options** that were first listed.

- Where the room is short, make the part of a spell that is still to come of plugs of 256 µs. That needs a dozen more timers, and more entries than a short queue keeps spare.
- Let the new CPU end the spell. It would then run another's queue, which parking exists to prevent.
- Pace the batches. A program does not know the shaper's rate, and at the flow's own it would never catch up.

**Fix.** Two of those, after all. The process reads the shaper's rate with its limit, and the programs keep a clock of when it will have sent what they have let go. A barrier stays while that is over half a room away, though never once it is `max_delay` old.
So a parking queue is a further part of the shaper's queue. Pacing ends eight times `max_delay` after the spell, since a flow that does not pass that shaper would never catch up.
And a chain that has filled a spell in the last 10 s gets its last 3 ms in plugs of 256 µs, where its queue is a long one. A CPU that parks a frame also ends its own spell at once.

A short queue whose rate is not a `tbf`'s gets only the second. What it loses then is [N2323](N2323-release-overflows-short-shaper.md)'s.

**Cost.** Up to twelve more timers for each spell of such a chain.

**Test.** `ShaperHarmTest.N7500_*`. It showed the loss in 40 runs of 40, and now asserts that there is none.
