# G15: adding a chain makes `status` say `STUCK`

Status: fixed

Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** For a moment after `chain add`, a sound cluster was `STUCK`, with "lag 1h".

**Cause.** A chain that was complete through no time yet counted as an hour behind, and one that the controller had yet to place as having no verifier.

**Fix.** A chain's lag is at most its age, and it counts as having no verifier only from 2 s of age. A wrong wall clock can only bring the old answer back.

**Test.** `tests/bugs/operator/new_chain_reads_stuck.py`.
