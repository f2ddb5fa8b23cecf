# V202: A finding with `"explained_by": ["flush"]` does not fit `verdict.schema.json`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

- **Promise:** every verdict fits `verdict.schema.json` (commands.md, api.md). A client that validates, or is generated from it, refuses these `tampered` verdicts.
- **What happens:** a function with `nat` translates a live connection anew. About half of the verdicts have `flush` in `explained_by`. `tests/live_check --nat` also met it, in 21 verdicts.
- **Cause:** `Interior::blame_lookalike` hints at `kFlush`, and the schema's list ends at `trailer`. **Fix:** add `flush`, and `retag` if a finding can name it. Test that list against `kAllPermissions`.

**Test.** `tests/bugs/changes/finding_does_not_fit_the_schema.py`.
