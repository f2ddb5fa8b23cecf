# N2844: Once a spare is added to the settings, new bundles leave out the ledger machines' spares, and say nothing.

Status: fixed

Class: CAUTIOUS

**Found by** a tester (a model), at 518afbab.

**How it showed.** A cluster has the spares that `init` implied. The operator adds a verifier on a machine of its own, and later replaces a ledger machine by the runbook.
That comes back without `ledger-3-spare`, and `status` stays degraded. It showed in 2 of 2 runs. The control, which adds a gateway, passed.
By the code, `init --new-authority` stops all five spares in the same way.

**Promise.** [The runbook](../../docs/runbooks.md#one-or-two-ledger-disks-are-lost): replace the machines, "and touch no other ledger node until `status` is healthy."

**Cause.** `imply_spares` decides anew at each reading of the settings, although the set-up folder has those spares' identities and the cluster their records.

**The earlier test.** `tests/finds/ledger/listed_spare_ends_implied_ones.py`.

**Fix.** An implied spare stays for as long as the set-up folder has its identity.

**Test.** The end of `SettingsTest.SeveralMachinesWithNoSpareGetOneBesideEachLedgerNode`, which we saw fail without the fix. The tester's script passed, and is gone.
