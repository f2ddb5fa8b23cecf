# H1120: Letting a removed node back on a server that was once expelled puts that server's running nodes out, even the only gateway.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** install.md: "The cluster refuses an expulsion that would cost a group its majority, or leave no gateway." It does say that older certificates "stay refused".
- **What happens.** It exits 0, and the only gateway then answers 503. On a server that was never expelled, the same command leaves it serving.
- **Cause.** `admit` (src/control/expulsion.cc) raises `admitted_from` of an expulsion that has already ended.
- **Runs.** 3 of 3. 207f277 has it. **Fix.** Leave an ended one alone, or call `check_cluster_survives`.

**Test.** `tests/finds/operators/second_admit_locks_out_gateway.py`, which is expected to fail.

**Tried.** `admit` can pass over an expulsion that has ended, for commands of edition 4 on. In three runs the server's other node then stayed in. That change is not yet in.
