# N503: after two restores, a running gateway denied or revived removed chains

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** An old backup was restored, and then a later one. One removed chain's verdicts were a 404, and another was listed as live, until the gateway was restarted.

**Cause.** A restore left retired chains at their old revisions, so they were never sent to a node that was further on. Expulsions had the same mistake.

**Fix.** A restore gives every chain and every expulsion a new revision. Having gateways start again from nothing would have refused tenants' tokens until the last page.

**Test.** `tests/bugs/operator/second_restore_leaves_gateway_stale.py` and `Recovery.NoNodeKeepsWhatTheWrongBackupMadeOfAnExpulsion`.

**Cost.** A restore writes every removed chain's record once more, and sends it to gateways and ledger nodes.
