# N5305: A migration's copies in the second before a verifier's move are a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** `bench cloud --seed 8`, in one run. 22 copies from 1 s before the drain had no `switched` label.

**Cause.** A finding got its label from a copy of the same time, to within the clocks' error. But a saved core's times are out by a millisecond or more on the next owner's timeline, so its extra packets missed their copies.
The first guess, that the next owner does not read those runs again, was wrong: a replay reaches back 4 s.

**Rule.** Copies are noted as their runs go to the core, with the core's names and bounds. The label is for a packet with that digest, and no longer for any of its connection.

**Test.** `Migration.N5305_*`. Without the fix 16 copies lose their label when the move comes 0.1 s after them.
