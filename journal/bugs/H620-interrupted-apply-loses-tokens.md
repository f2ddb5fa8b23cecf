# H620: Ctrl-C during a long `chain apply` loses the tokens of the tenants that it has already made.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** operations.md: "It prints the tokens of new tenants".
- **What happens:** 50 tenants are made, and neither the interrupted run nor the next prints a token. Each needs `rotate-token`.
- **Runs:** 3 of 3.
- **Fix:** print each batch's tokens as they come.

**Cause.** Tokens were printed after the last batch.

**Fix.** If the file has tenants, Ctrl-C and SIGTERM wait for the batch under way, and for what was done to be printed. Printing after each batch would still lose that batch's tokens, and would change `--json`.

**Cost.** Ctrl-C may take as long as one request.

**Test.** `tests/bugs/operator/interrupted_apply_loses_tokens.py`. The tester's script passes, with and without `--control`.
