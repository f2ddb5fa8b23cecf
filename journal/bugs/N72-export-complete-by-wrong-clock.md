# N72: With a slow tagger clock, an export lacked a tampered block of its period, with no note

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tagger was 40 s slow. A period that had ended 10 s ago exported whole, and later held one more tampered
block.

**Cause.** `complete_until` was on the gateway's clock, and the period on the tagger's.

**Fix.** It is on the tagger's clock, which verifiers now report: [the-taggers-clock.md](../the-taggers-clock.md).

**Test.** `Claims.AnExportIsWholeOnlyAsFarAsTheTaggersClockHasGot`.

**Cost.** See that entry. A clock that is later set back can still date a new block inside an exported period, and one that has
just been set forward can hide open blocks. The manual says so.
