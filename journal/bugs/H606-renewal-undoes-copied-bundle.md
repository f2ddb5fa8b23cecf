# H606: A renewal overwrites a copied bundle that is over half a certificate life old, and the node then cannot start.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** install.md: "A renewal never undoes a bundle that you have copied and not yet restarted."
- **What happens:** a bundle with a higher `capacity_pps` is copied after half its life. The next renewal overwrites its certificate, and at the restart the verifier exits 2.
- **Cause:** `Renewer::check_unreplaced` (src/setup/renewal.cc) takes a file with under half its life left for no replacement.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** ignore only a file that has expired.

**Test.** `tests/finds/operators/renewal_undoes_copied_bundle.py`, which is expected to fail.
