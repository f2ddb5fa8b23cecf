# H1123: With the ledgers down, commands print a garbled cause and say that they cannot reach a gateway that answered.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** operations.md: each command "exits 2 with the cause on an error".
- **What happens.** "cannot reach URL: this gateway any ledger node, or they refuse it".
- **Cause.** `CurlClient::exchange` (src/net/http_client.cc) erases the first "cannot reach " wherever it is.
- **Runs.** 2 of 2. **207f277's message is whole.** **Fix.** Erase it only as a prefix.

**Test.** `tests/finds/ledger/outage_message_garbled.py`, which is expected to fail.
