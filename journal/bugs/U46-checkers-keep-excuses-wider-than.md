# U46: The checkers keep excuses that are wider than their proofs or the promises.

Status: fixed
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The checkers keep excuses that are wider than their proofs or the requirements.

**How to see it.** read

**One that is known.** The simulator's audit knows only when a tap was last blind, and excuses any earlier deed beside it whose block says `tap_blind`. So no seed could show [N3065](N3065-short-cut-writes-off-whole-backlog.md) or [N3201](N3201-reboot-passes-for-standstill.md).

**Fix,** by a developer (a model). A blindness can only explain a verdict that was saved after it began. That needs no knowledge of how far back a verifier had to read.

| Trouble | The audit excused | Now |
|---|---|---|
| A tap restarts | Every earlier deed beside it | Those whose pleading verdict was saved after the tap was last seen up |
| A tap's log overruns | Every deed beside it, for the whole run | The same, up to 3.6 s after that overrun |
| A tap takes settings, as it does at each start | Every earlier deed on the whole chain | As for a restart, and only beside that tap |
| A chain may lose a function | Every deed until the calm, even if it never did | From when that is first asked for |
| One clock is left ([N5201](N5201-checker-lacks-the-lone-clock.md)) | Any gap in which all taps but one restarted | Only after a claim that the ledger could not date |

The live checker had just been widened for [N7401](N7401-lab-does-not-time-the-kernel.md): 350 ms between two of the lab's stages was a slip. With inline taps that time includes a tap's own stall, which must never read as a drop. So it now holds only for taps in the kernel.

We expected more failing seeds, and [the sweep](../a-hundred-thousand-seeds.md) has the count.

**Left as it is.** Once a chain has lost a function, the audit excuses blindness at any place until the calm. The list that this entry came from has other widenings, which were reviewed in [their time](../test-reviews.md) and not again.

**Test.** `DroppedTwin.U46_*`, which was the expected failure, and `Station.U46_*`.
