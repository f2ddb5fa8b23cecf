# N2743: Once a chain's first tagger has left, removing a function gives a `tagger_restarted` record, though nothing restarted.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** The manual gives that reason for a tagger that has restarted. A second tagger joined, the first left, and 5 s later `chain remove-function` ran.
The list got an open-ended `tagger_restarted` record for the healthy tagger, as block 128 of log 0. It showed in 5 runs of 5. It did not when the second tagger left instead, or when the change was a `select` (1 run each).
d532ee2e gave none (1 run), so it came with the fix of N2404. One run under load had such a record for a tagger that was cut off as it joined. That was not repeated.

**Cause.** `number_instances` began again at 0 in every stage when the number of functions changed. A tagger's number names its part of the mark, so `mark_of` took it for one that had joined.

**Fix.** Taggers keep their numbers on a new path. No other tap's number outlasts a core. It costs nothing.

**Test.** `Networks.N2743_*` failed without the fix. The tester's script passed on the real programs (1 run).
