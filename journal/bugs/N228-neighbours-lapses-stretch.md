# N228: other chains' lapses at a tap stretch a chain's own, which hides drops and repeats old records

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Another tenant had 200 chains whose interfaces were gone. A chain's two short unwatched times, 12 s apart, then excused ten drops between them.
A quiet chain got the same old `tap_blind` record each time that it woke.

**Cause.** A verifier kept 2,048 lapses for a whole tap, and merged the older ones of a cause into one span. A reader that had fallen behind got all of those, even if it had read them.

**Fix.** Each chain has its own room, of 512. Old lapses merge if they follow on from one another, and otherwise only past 32 spans. A reader gets none that it has passed.

**Test.** `Lapses.*` in `lapse_history_test.cc`.

**Cost.** Up to about 30 KB for each chain that has lapses at a tap.
