# N273: With a fast tagger's clock, reads and exports did not tell of a restore's loss

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The clock was 5 minutes fast, and a restore lost a tampered verdict of seconds before. `observe --since 1m`
said `no verdicts match`, and an export had no note.

**Cause.** The `verdicts_lost` record ends by the ledger's clock, and periods are read on the tagger's.

**Fix.** A chain's head keeps each lost span, and widens it to the first block or end of a log that follows, which the tagger has
dated. Until that comes, every read of a chain that is behind says `lost`. An export's header says `lost` if its period overlaps a
span, so it needs no record in the file.

Adding the saved skew to the record was rejected, since the clock may have stepped after the backup. Using the reads' own flag for
exports was too: it ignores `until`, so every earlier period would be `INCOMPLETE`.

**Test.** `Claims.ARestoresLossIsToldOnAFastTaggersClock`, `LostVerdicts.MayBeOfAnyLaterTimeUntilTheTaggerIsHeardFrom`.

**Cost.** Up to 16 spans in a head, and one more member in an export's header. The record and its incident keep the ledger's
times.
