# N2053: An inline chain whose removal its taps had yet to hear of goes on forwarding after a restore, and `status` says to add it again.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: a backup holds every setting that was saved. The chain was removed while its taps were down, which exited 1 as saved, and the backup came
after that. Twelve seconds after the restore, 301 of 301 packets still arrived. `status` called it a chain that the restore had lost, and `chain remove` said that there
is none. It showed in 2 of 2 runs on 2904ccd1, and once more while exploring. Both controls passed.

**Cause.** A restore retires a closing chain, and a retired chain of the backup superseded nothing.

**Fix.** Any removed chain's record supersedes what a tap still runs under its id and tenant.

**Test.** `Incarnations.N2053_*`. The tester's script passes, with and without `--control`.
