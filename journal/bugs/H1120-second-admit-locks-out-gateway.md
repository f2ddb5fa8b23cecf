# H1120: Letting a removed node back on a server that was once expelled puts that server's running nodes out, even the only gateway.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** install.md: "The cluster refuses an expulsion that would cost a group its majority, or leave no gateway." It does say that older certificates "stay refused".
- **What happens.** It exits 0, and the only gateway then answers 503. On a server that was never expelled, the same command leaves it serving.
- **Runs.** 3 of 3. 207f277 has it.

**Cause.** An admission raised the least enrolment of every expulsion that it found, even one that had ended.

**Fix.** An ended expulsion is left alone. Stored commands of earlier releases replay as before.

**Cost.** To end the certificate of an earlier admission, expel the server again.

**Test.** `tests/bugs/operator/second_admit_locks_out_running_nodes.py`. The tester's script passes, with and without `--control`.
