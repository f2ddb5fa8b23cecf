# H608: Two `rotate-operator-token` at once with the same file can leave no working operator token, though one reports success.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** operations.md: "Writes a new operator's token to a new file, then switches to it."
- **What happens:** two at once with one FILE. One exits 0, and neither the file's token nor the old one works. It took 2 and 11 tries in the runs that I read.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** create the file with `O_EXCL`.

**Cause.** The file was tested for, and then written.

**Fix.** It is made exclusively first.

**Test.** `tests/bugs/operator/two_token_rotations_lock_out.py`. The tester's script passes, with and without `--control`.
