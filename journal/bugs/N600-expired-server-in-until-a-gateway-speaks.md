# N600: after a restore, an expired server takes part until a gateway that remembers is up

Status: open

**Found by.** A developer (a model), in what N511 left. Shown on the real programs.

**How it showed.** A server's certificate expired after the backup. All ledger disks and one gateway's were lost, and the other gateway was still off.
The server's tagger, exit and verifier were admitted, against promise X8.

**Cause.** The certificate clock is the backup's until a node that remembers puts it forward. N511 holds back only renewals.

**Fix.** None. The cluster could refuse whoever is past its life by the wall clock while it waits. But that shuts out every server after the restore
of a backup that is older than a certificate's life, if all were off meanwhile, and promise X7 says that nothing expires then. A gateway would need an
exception, or the wait could never end.

**Test.** `tests/bugs/operator/expired_server_returns_before_gateway.py`.

**Cost.** None yet.
