# N3021: Once one implied spare is written into the settings, new bundles leave out all the others.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 415bac47. It is left of N2844, and 518afbab has it too.

**How it showed.** `init` implies five spares. The operator then lists `ledger-1-spare` on its own machine, as one would to give it a setting. The next `init --bundles` exits 0, and the other four are in no bundle (2 of 2 runs).
The control lists a new spare, and all five stay. operations.md: "They stay when you list a spare later." Its "unless such a name or port is taken" may be read to allow this.

**Cause.** Only read. `imply_spares` adds the listed name a second time. The check then fails, and it drops every implied spare.

**Test.** `tests/bugs/operator/listing_one_spare_drops_the_others.py`, which is expected to fail.

**Fix.** A name that is listed is passed over, and the others stay. The script is now marked as fixed.
