# N3225: A spare that is listed on one ledger machine under a name of its own takes all implied spares out of new bundles.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is left of N3021, and 518afbab has it too.

**How it showed.** `init` implies five spares. The operator then lists a verifier `spare` on the first ledger machine, with no port. The next `init --bundles` exits 0 with no warning, and the other four machines' spares are in no bundle (2 of 2 runs).
In the control it is on a machine of its own, and they stay. operations.md: "They stay when you list a spare later." Its "unless such a name or port is taken" may be read to allow this, though only one machine's port is.

**Cause.** Only read. `imply_spares` passes over a name that is taken, but not a port. One clash fails the check, and it then drops every implied spare.

**Test.** `tests/bugs/operator/spare_on_ledger_machine_drops_the_others.py`.

**Fix.** Each implied spare is checked by itself. The same script is now marked as fixed.
