# N72: With a slow tagger clock, an export lacked a tampered block of its period, with no note

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tagger was 40 s slow. A period that had ended 10 s ago exported whole, and later held one more tampered
block.

**Cause.** `complete_until` was on the gateway's clock, and the period on the tagger's.

**Fix.** At first it was put on the tagger's clock, where a step could still hide open blocks. Now a period is [a range of the ledger's own order](../periods-by-order.md), and no step of the tagger's clock takes a block out of it.

**Test.** `Claims.N72_*`, `AnExportIsWholeOnlyAsFarAsTheLedgersClockHasGot` and `WrongSpell.*`.

**Cost.** A later export of the same dates also has the blocks that a clock which was set back has dated in them. They did not happen then, so the first export was whole.
