# N2053: An inline chain whose removal its taps had yet to hear of goes on forwarding after a restore, and `status` says to add it again.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: a backup holds every setting that was saved. The chain was removed while its taps were down, which exited 1 as saved, and the backup came
after that. Twelve seconds after the restore, 301 of 301 packets still arrived. `status` called it a chain that the restore had lost, and `chain remove` said that there
is none. It showed in 2 of 2 runs on 2904ccd1, and once more while exploring. Both controls passed.

**Cause.** Only read. `carry_chain` retires a closing chain with no assignment, and `is_superseded` (src/control/news.cc) counts a retired chain only if it was assigned
in this incarnation.

**Test.** `tests/finds/operators/restore_undoes_pending_removal.py`, which is expected to fail.
