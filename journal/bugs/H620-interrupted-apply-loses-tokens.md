# H620: Ctrl-C during a long `chain apply` loses the tokens of the tenants that it has already made.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "It prints the tokens of new tenants".
- **What happens:** 50 tenants are made, and neither the interrupted run nor the next prints a token. Each needs `rotate-token`.
- **Cause:** `apply_file` (src/cli/spec_file.cc) prints after the last batch.
- **Runs:** 3 of 3.
- **Fix:** print each batch's tokens as they come.

**Test.** `tests/finds/operators/interrupted_apply_loses_tokens.py`, which is expected to fail.
