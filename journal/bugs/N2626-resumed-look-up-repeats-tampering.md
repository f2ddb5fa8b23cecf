# N2626: `observe --cursor` of one connection prints its earlier tampered verdicts again on every run.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** tenants.md: with a cursor "you get each verdict once and in order"; the flag's help: "Resume after the verdict that had this cursor". Three runs that name all five parts of a connection, each from the last one's cursor,
gave the sequence numbers 1 2 3, then 3 4 5 6, then 3 7 8 9. Number 3 is the tampered one. 5 of 5 runs; the control, without `--proto`, passed.

**Cause.** Only read. The `findings` of `/connection` do not go by the cursor, and `Observer::show_page` prints them all among the verdicts.

**What closed it.** The command leaves out findings before the cursor that it was given.

**Test.** `test_n2626_*` in `tests/cli/commands_claims_check.py`. We saw it fail without the fix. The tester's script passes.
