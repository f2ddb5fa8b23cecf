# N780: two restored old members overrule a running majority

Status: fixed

**Found by.** A tester (a model), on the real programs. It is what [N650](N650-left-replicas-elect-one-restored-disk.md) left. The last release has it too.

**How it showed.** Of three replicas one died, and the other two were drained, each as it led. They kept their copies of group 0, and one was stopped before its drain called that safe.
The two machines that were off were restored. In 6 of 8 runs later tenants, chains and shown verdicts were gone, and `status` said `healthy`, against promise 5.
In the other two the cluster was stuck. With finished drains, 5 runs lost nothing.

**Cause.** A waived vote counts once half of the backup's list was restored. That need not be half of the present list.

**Fix.** No vote is waived any more. A replica that has left refuses every older log, as it does for any other candidate.
[restoring-by-election.md](../restoring-by-election.md#replicas-that-have-left) says why that is safe, and how far.

No count over the backup's list could mend it: those replicas hold the same bytes here as in the wanted restore of [N623](N623-leaving-replica-blocks-a-restore.md).
Only the later members can tell the two apart. A leader's silence cannot, since a cut link looks the same.

**Test.** `Schedule.TwoRestoredOldMembersDoNotOverruleARunningMajority`, with the copy kept and erased. The tester's script depends on a race, so it is not in CI.

**Cost.** A wanted restore waits for a machine that has left and was not restored ([N784](N784-left-replica-blocks-a-restore.md)).
`tests/bugs/operator/restore_with_newer_member.py --left` used to demand a leader there. It now checks the manual's two ways out. Two fields of the vote messages are gone.
The fix does not help if all of the backup's list is restored ([N785](N785-whole-old-list-beats-running-majority.md)).
