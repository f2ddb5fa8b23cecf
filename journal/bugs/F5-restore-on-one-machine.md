# F5: `restore` on one machine overrode four healthy replicas

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Shown verdicts and a new tenant were gone. So they were when a machine that had been written off was restored
late.

**Cause.** A restored log had the clock's time as its term and index, so it beat every other.

**Fix.** A restored replica is now just an old disk, which a healthy majority refills:
[restoring-by-election.md](../restoring-by-election.md). We weighed having `restore` ask the other machines, and refuse. It cannot
ask one that is cut off, and that is the case that matters.

**Test.** `Restores.OneMachineDoesNotOverruleAHealthyMajority`, `Restores.AMachineThatMissedItIsRefilledWhenItReturns` and
`Schedule.AHealthyMajorityRefillsARestoredDiskAndDeclaresNoRestore`. They replace a test that asked for the old rule. The tester's
script passes in both forms.

**Cost.** One election in each of that machine's groups. To go back in time, every ledger machine must now really be restored
before any starts.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `tests/bugs/operator/restore_overrules_running_members.py`.
