# H607: Copying a bundle with a lower capacity_pps makes the running verifier take a certificate that the cluster refuses it under.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** the same sentence, which allows a bundle to wait for its restart.
- **What happens:** at their next renewal both verifiers are refused, and show as down. After the chain's next change it falls behind.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** take it only if `check_described` passes for the node as it runs.

**Cause.** A copied certificate was taken into use without asking whether it allows the node as it runs.

**Fix.** If it does not, the node keeps its own, and logs that it needs a restart.

**Cost.** It does not renew until that restart, as with a new authority.

**Test.** `tests/bugs/operator/lower_capacity_bundle_stops_verifier.py`. The tester's script passes, with and without `--control`.
