# N600: after a restore, an expired server takes part until a gateway that remembers is up

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/expired_server_returns_before_gateway.py` passes. What follows is about the design before that.

**Found by.** A developer (a model), in what N511 left. Shown on the real programs.

**How it showed.** A server's certificate expired after the backup. All ledger disks and one gateway's were lost, and the other gateway was still off.
The server's tagger, exit and verifier were admitted, against promise X8.

**Cause.** The certificate clock is the backup's until a node that remembers puts it forward.

**Fix.** None is possible that keeps promise X7 too. Take two histories: the cluster ran on after the backup and the certificate expired, or it went down right after the backup.
While every node that remembers is off, the others hold the same bytes in both. X8 asks to refuse the server in the first, and X7 to admit it in the second.

Refusing it until all listed gateways have spoken would pass this test. But a gateway that is gone for good would then shut out every server after an old backup, a bounded
wait only puts the bug off, and a gateway that joined after the backup is not listed. Since N601's fix the server is out as soon as a node that remembers is up, however late.

**Test.** `tests/bugs/operator/expired_server_returns_before_gateway.py`.

**Cost.** None.
