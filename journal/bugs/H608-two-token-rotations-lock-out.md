# H608: Two `rotate-operator-token` at once with the same file can leave no working operator token, though one reports success.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "Writes a new operator's token to a new file, then switches to it."
- **What happens:** two at once with one FILE. One exits 0, and neither the file's token nor the old one works. It took 2 and 11 tries in the runs that I read.
- **Cause:** `write_new_token` (src/cli/tenant_commands.cc) tests for the file and then writes it, through a draft name that both share.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** create the file with `O_EXCL`.

**Test.** `tests/finds/operators/two_token_rotations_lock_out.py`, which is expected to fail.
