# H606: A renewal overwrites a copied bundle that is over half a certificate life old, and the node then cannot start.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** install.md: "A renewal never undoes a bundle that you have copied and not yet restarted."
- **What happens:** a bundle with a higher `capacity_pps` is copied after half its life. The next renewal overwrites its certificate, and at the restart the verifier exits 2.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** ignore only a file that has expired.

**Cause.** A certificate with under half its life left was taken for no replacement.

**Fix.** Only an expired one is.

**Test.** `tests/bugs/operator/renewal_overwrites_bundle.py --capacity --late`. The tester's script passes, with and without `--control`.
