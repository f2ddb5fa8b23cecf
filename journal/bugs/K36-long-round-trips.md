# K36: The manual says that no tampering can be proved if every round trip to a tap takes over 100 ms

Status: fixed

**Found by.** The project's own documents.

**How it showed.** It does not show. On the simulated path, with round trips of 150 and 600 ms, every drop, modification, injection and
reroute is told. It was not tried on the real programs.

**Cause.** The limit was real when it was written. Since then runs and lapses are widened by their clock's error, and nobody took the
sentence out.

**Fix.** The manual is corrected. No code changed.

**Test.** `TapLink.ProvesTamperingOverALongRoundTrip`, which cannot fail on the old code.

**Cost.** None.
