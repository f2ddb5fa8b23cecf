# N2344: After `chain remove` has exited 0, its points are refused to the next tenant for 10 s.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs.

**How it showed.** chains.md says that a handover's second command "works once the first has exited 0". With no fault, it exited 2 for 10 s. It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1
before that sentence was written. The control passed once. Also, a repeat of `chain remove CHAIN` while it closed exited 2, "there is no chain", in one run. So only `--file` waits again.

**Cause.** A removal awaits only its taggers, but `former_places` holds all its points until the chain has retired.

**Fix.** `chain apply` waits up to 20 s for a removed chain that has its points, and a repeated `chain remove` waits as the first did. We did not free the points sooner: the removed chain would go blind, and whoever handed them over could so hide its last drops. The second command therefore takes about 12 s, and a client of the API still gets 409 meanwhile.

**Test.** `tests/bugs/kernel/removal_leaves_points_held.py`. It failed without the fix. The tester's script passed on the real programs with the fix.
