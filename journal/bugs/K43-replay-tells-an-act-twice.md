# K43: After a change of verifier, one deed among identical packets can be told twice

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** In live runs of `faults`, seeds 77207 and 9202, which were not rerun.

**Cause.** Not traced for those runs. [F65](F65-replay-tells-twice.md) was one way, and is mended. Seeded stories with a new verifier still
show [K38](K38-deed-told-twice.md)'s.

**Fix.** None beyond those. A developer (a model) read 6,000 fresh stories, and found a likely cause for 7: the first half is told, the verifier changes, and the second half shows later
(201101, 203119, 203133, 203627). `EarlyFindings` is not in the checkpoint. Saving it needs a rule for when an entry expires, or it would hide a later stream's drop. That was not built.

**Test.** `Keepalives.Open_K38_K43_ADeedInAStreamIsToldOnce`.

**Cost.** None yet.
