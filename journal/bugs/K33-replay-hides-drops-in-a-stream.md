# K33: A change of verifier during a stream of identical packets hides some drops

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** Under 10 of 1,000 drops, by the project's figure. In seeded stories, a single deed near the change went untold.

**Cause.** The checkpoint called a stream out of step if any of its copies had ever been missing, even by policy, or by the very deed that
the replay was to tell. Such a stream starts with excuses.

**Fix.** A stream is out of step only if a copy was extra, or met a tap's trouble, before the replay's start. The replay sees what came
later for itself.

**Test.** `Keepalives.ANewVerifierHidesNoDeed`, which fails on the old code. `Streams.AReplayExcusesNothingLongAfterIt` now asks for all
1,000.

**Cost.** None. A stream that has met a blind tap keeps its excuses: see [K31](K31-deed-in-a-stream-untold.md).
