# H1123: With the ledgers down, commands print a garbled cause and say that they cannot reach a gateway that answered.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** operations.md: each command "exits 2 with the cause on an error".
- **What happens.** "cannot reach URL: this gateway any ledger node, or they refuse it".
- **Runs.** 2 of 2. **207f277's message is whole.**

**Cause.** The client cut the words "cannot reach" out of any cause, and put them in front.

**Fix.** Each cause is given whole.

**Test.** `HttpClient.H1123_*`. The tester's script passes, with and without `--control`.
