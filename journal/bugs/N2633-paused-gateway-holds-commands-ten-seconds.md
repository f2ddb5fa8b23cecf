# N2633: `acknowledge`, `audit`, `key` and `push` wait 10 s for a paused gateway, where the manual says 3 s.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** api.md: "A gateway that says nothing for 3 s is passed over for the next." With the first of two paused, `chains` took 3.3 s, and `acknowledge` and `key list` 10.1 s. 5 of 5 runs; the control passed.
`audit` and `push list` took as long (1 run).

**Cause.** Only read. Only `ApiReader::fetch` has the short first wait.

**Test.** `tests/finds/clients/paused_gateway_holds_commands_ten_seconds.py`, which is expected to fail.
