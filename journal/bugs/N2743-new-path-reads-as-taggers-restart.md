# N2743: Once a chain's first tagger has left, removing a function gives a `tagger_restarted` record, though nothing restarted.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** The manual gives that reason for a tagger that has restarted. A second tagger joined, the first left, and 5 s later `chain remove-function` ran.
The list got an open-ended `tagger_restarted` record for the healthy tagger, as block 128 of log 0. It showed in 5 runs of 5. It did not when the second tagger left instead, or when the change was a `select` (1 run each).
d532ee2e gave none (1 run), so it came with the fix of N2404. One run under load had such a record for a tagger that was cut off as it joined. That was not repeated.

**Cause.** Only read. The block's number shows that the tagger went from number 1 to 0 with the new path, so `number_instances` does not keep it across a change in the number of functions.
`mark_of` then finds no mark for it, and takes it for one that has joined.

**Test.** `tests/finds/history/new_path_reads_as_taggers_restart.py`, which is expected to fail.
