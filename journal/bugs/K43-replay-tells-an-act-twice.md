# K43: After a change of verifier, one deed among identical packets can be told twice

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** In live runs of `faults`, seeds 77207 and 9202, which were not rerun.

**Cause.** Not traced for those runs. [F65](F65-replay-tells-twice.md) was one way, and is mended. Seeded stories with a new verifier still
show [K38](K38-deed-told-twice.md)'s.

**Earlier attempts.** None beyond those. A developer (a model) read 6,000 fresh stories, and found a likely cause for 7: the first half is told, the verifier changes, and the second half shows later
(201101, 203119, 203133, 203627). `EarlyFindings` is not in the checkpoint. Saving it needs a rule for when an entry expires, or it would hide a later stream's drop.

Another developer (a model) tried such a rule in a patched build, which handed the entries to the next verifier in memory. An inherited entry answers only for a stream that spans the replay's start,
and gives way if the replay finds the same half again. Of the 6,000 stories from 200001, 452 have a deed and a new verifier. Those told twice fell from 12 to 7, and no story got worse.
The five are reroutes: the four above, and 202289. So that is their cause.

It was not kept, though it did not fail: the checkpoint's part was not built. That must save only entries whose findings are in the ledger, drop those of a stream that has paused,
and keep a used one until the replay's start has passed its other half. A mistake there hides a deed, and these stories could not show one that hides a second deed, since each has one.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). The next owner loads the counts, and finds nothing again.

**Test.** `Keepalives.K43_*` and `Keepalives.K38_K43_*`.
