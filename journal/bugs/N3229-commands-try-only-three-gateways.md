# N3229: `key` and its like give up after three gateways, though a fourth that they were given is sound.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 73ce32a2. 518afbab has it too.

**How it showed.** api.md: "A gateway that says nothing for 3 s is passed over for the next." The first three of four gateways are paused, and all are named by plain HTTP.
`chains` works. `key list` and `key withdraw` exit 2, and the key stays (2 of 2 runs). In the control two are paused, and the key is withdrawn.

**Cause.** Only read. `OperatorClient::exchange` has `kAttemptsToRead`, three, however many gateways there are. So `push`, `audit` and the operator's commands should do the same, as should three gateways that answer 503 because their zone is cut off.

**Test.** `tests/bugs/clients/commands_try_only_three_gateways.py`.

**Fix.** A read has a try for each gateway, and at least three. The same script is now marked as fixed.
