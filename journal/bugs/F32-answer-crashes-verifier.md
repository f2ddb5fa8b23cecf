# F32: a tap's answer could crash a verifier that has other servers' chains

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `guards/wrong_evidence_crashes_verifier` gave a segmentation fault, and `guards/tap_answer_stops_verifier`
unpacked 10 MB into gigabytes. A review found two more crashes by reading.

**Cause.** The decoder checked only that bytes were well formed. Evidence was believed to be for the question asked, a run to suit
its tap's role, and a mirrored run cost one byte on the wire and hundreds in memory.

**Fix.** Tap and verifier share one measure of a run's weight. A tap fills an answer by it, and the verifier stops unpacking past
what the pull can have brought. `tap/answer_check.h` then refuses evidence that does not fit its question, and runs that do not
fit the role or the clock.

Refusing an honest answer would stop a chain for good, so we ran every simulation with an abort at the first refusal. That caught
one: a tap blanks the key of a question about another verifier's chain. Times that only bound something are clamped and not
refused, for the same reason.

The new fuzz target then found what reading had not: a log's first run number near 2^64 walked off the same list as before, and a
log id that comes back left a round without its carry.

**Test.** `AnswerCheck.*`, and `Seeds/LyingTap.*`, in which real taps change fields of their answers to a real verifier. The
second script sends protocol version 2, which is now refused for that alone, so it proves nothing;
`MirroredRunsCannotUnpackPastTheLimit` has its case.

**Cost.** One more pass over each answer's runs and sightings. An answer of small receipts is full at 10,000 runs, not 80,000.
