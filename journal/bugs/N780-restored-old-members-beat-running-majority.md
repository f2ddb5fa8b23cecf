# N780: two restored old members overrule a running majority

Status: open

**Found by.** A tester (a model), on the real programs. It is what [N650](N650-left-replicas-elect-one-restored-disk.md) left. The last release has it too.

**How it showed.** Of three replicas one died, and the other two were drained, each as it led. They kept their copies of group 0, and one was stopped before its drain called that safe.
The two machines that were off were restored. In 6 of 8 runs later tenants, chains and shown verdicts were gone, and `status` said `healthy`, against promise 5.
In the other two the cluster was stuck. With finished drains, 5 runs lost nothing.

**Cause.** A waived vote counts once half of the backup's list was restored. That need not be half of the present list.

**Fix.** None was built, for lack of time. No count over the backup's list can mend it: those replicas hold the same bytes here as in the wanted restore of
[N623](N623-left-replica-blocks-restore.md). Only the later members can tell the two apart. A leader's silence cannot, since a cut link looks the same.

Two rules are left to try. Without waived votes, a restore is an ordinary election, in which a replica that has left refuses every older log. That reopens N623 and the second
form of [N188](N188-restore-with-a-newer-member.md), until that machine is restored too. Or a replica waives only once so many of its later list have said that they are restored
that the rest are no majority. It must then keep that list when it erases its copy, and the list may have changed again. Neither helps if the whole of the backup's list is restored
while later members run.

**Test.** `Schedule.Open_N780_TwoRestoredOldMembersDoNotOverruleARunningMajority`.

**Cost.** None yet.
