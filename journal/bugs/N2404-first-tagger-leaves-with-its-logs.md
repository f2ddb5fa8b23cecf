# N2404: Taking the first of two taggers off a chain, or reloading a witness just after a new key, hides the last seconds' drops.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, just before 0a58fc14. [Its runs](../promise-check-after-27175e74.md) are not our own.

**How it showed.** In each case 0 of 40 drops of the last 2 s were told (one run each, with a control). The manual states both, but only a log that a tap has really lost may make a gap.

**Cause.** A tagger's number was its place in the list, so the second took the first one's, and the first could no longer be a source. And a tap passed no log to its next process for 100 s after a new key, since it left out the former names.

**Fix.** Taggers keep their numbers, as other instances do, and a mark names each tagger by its number. A tap hands on both names of each packet. It costs a format: a chain with several taggers has mark 4, and mark 3 is still read.

**Test.** `AChange.N2404_*` failed without the fix. `AWitness.N2404_*` was not run without it. The tester left no script, and neither case was run on the real programs.
