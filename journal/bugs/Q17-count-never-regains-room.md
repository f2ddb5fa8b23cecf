# Q17: a chain that is counted in little memory loses drops at some timings

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in a note under [K59](K59-memory-past-its-limit.md): 9 to 12 of 15 drops at three of seven timings.

**Cause.** A count reads a hop's entries from somewhat earlier than its exits. Those entries never leave, so they filled a small table for 3.5 s. All later ones were kept as one number, which began within the start's excuse, and was excused whole.

**Fix.** An entry from before the exits were read is recalled, and takes no room. No drop of it could be proven anyway.

**Wrong guess.** We took it for [V1201](V1201-counts-filter-stays-full.md). With only that fix, four of nine timings still failed. Our first sweep passed on the old code too, since a verifier looks at its memory only every 400 ms.

**Cost.** None known.

**Test.** `ShortOfMemory.Q17_*`.
