# F6: After a restore a new chain could get a used id, and its tenant read another tenant's verdicts

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** A chain was added during a backup, on a cluster of seven ledger nodes. After the restore another tenant's new
chain showed its verdicts.

**Cause.** Each machine told group 0 the highest id in its own groups, and the winner of group 0 need not have held that group.
Reads trusted the id.

**Fix.** After a restore group 0 adds no chain until every verdict group's leader has told it what it holds
([restoring-by-election.md](../restoring-by-election.md)). Nodes tell it the highest id that they heard of, too. A group that
holds an unknown id at any other time proves that group 0 went back, and the cluster restores itself.

As a second guard, a list records its tenant at a claim. It is neither claimed nor read for another (`src/ledger/tenancy.h`).

**Test.** `Restores.GiveNoIdAgainThatOnlyAVerdictGroupHas` and `Tenancy.AListIsNeitherClaimedNorReadForAnotherTenant`. The
tester's script passes.

**Cost.** No chain can be added after a restore while any group has yet to elect a leader. A claim carries its tenant's name. A
list from an earlier release learns its tenant at its next claim, so that of a finished chain never does.
