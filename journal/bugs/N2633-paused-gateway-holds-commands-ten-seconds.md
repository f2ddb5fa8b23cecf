# N2633: `acknowledge`, `audit`, `key` and `push` wait 10 s for a paused gateway, where the manual says 3 s.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** api.md: "A gateway that says nothing for 3 s is passed over for the next." With the first of two paused, `chains` took 3.3 s, and `acknowledge` and `key list` 10.1 s. 5 of 5 runs; the control passed.
`audit` and `push list` took as long (1 run).

**Cause.** Only read. Only `ApiReader::fetch` has the short first wait.

**What closed it.** Every command now probes a silent gateway, as the readers did, and passes over it after about 4 s.

**Test.** `test_n2633_*` in `tests/cli/commands_claims_check.py`. We saw it fail without the fix. The tester's script passes.
