# F96: `verify` excused a function's alterations until its first honest packet

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** 100 altered packets at the start of a capture read `tap_overflow`.

**Cause.** Any untied packet was excused within 4 s of the last one whose trace had been lost. Before the first match both times were the same distant
constant. The excuse had no count either, so a full table on a live witness excused everything.

**Fix.** Lost traces are counted, and each excuses one packet.

**Test.** `Lookalikes.TheFirstPacketsAreNotExcusedWhateverTheClockSays` and `Lookalikes.AFullTableExcusesAsManyAsItGaveUp`. The tester's script finds
all 100.

**Cost.** None known.
