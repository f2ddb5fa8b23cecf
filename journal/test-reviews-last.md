# Reviews of the last changed tests

A model that wrote none of these changes only read them: those below since d532ee2e, and one to the package's test. It built and ran nothing.

**`tests/package/inside.sh` ([N1391](bugs/N1391-local-flood-on-old-kernels.md), N2582). Accepted.** The old test was outdated. The lab's sender raises its priority, and since 7d8af31a a kernel tagger on Debian 12's Linux 6.1 rightly holds nothing for such a sender.
The new one only denies it that priority, and every assertion and deadline stands. `HarmTest.N1391_*` keeps the raised sender.
This fits N2582, where the inline chain read clean and the kernel's did not, but only a passing run can show that it is the whole cause. A user who runs the lab's sender as root there will meet the same.

**`random_holds.py --mostly-clean`, replaced by `Accounting.U38_*` ([U38](bugs/U38-honest-capture-files-holds-have.md)). The new test is accepted, and the removal is refused.** Only the mark `Open:` was outdated. The demand, that three quarters of an honest link's packets be clean, was right and now passes.
The new test is less strict: it checks one block after one swap, and was never run without the fix. U38 is about the share of clean packets, and the script would now pass with none.
Random keys are a reason to keep one tagging's files, or to leave a margin. The threshold should come back under a `Fixed:` line.

**`LinkHabits.AmongManyHosts*` (N772). Accepted.** The old test was wrong: it demanded trust in an unnamed receiver beside a next hop, which is the bug. The new one forbids that, and keeps both old assertions once the receiver is named.
But those two now prove less. A named receiver passes at once, and the odd connection fails merely for want of a name. So the test no longer tells a whole host from one connection, or shows that the tables have room for 100,000 hosts, and its name is stale.

**`BalanceTest`'s fixture (N2580). Accepted.** The question to the queues now returns the delivered count too, so the old fixture would not compile. By default the new one gives the sample's own count, which is the old meaning, as does `H402_RuntsExcuseNothingOnABusyLink`. No assertion changed, and two cases are new.

**`release_overflows_short_shaper.py --inside` ([N2323](bugs/N2323-release-overflows-short-shaper.md)). Accepted.** The old case is recorded as mended, so it could no longer show the open bug. The new one moves the same shaper to where the tagger cannot see it, with the same traffic and checks.
`HarmTest.N2323_*` and `RoomTest.N2323_*` guard the mended part. No line runs the script's old case on a whole cluster any more.

**`tests/push/push_check.py`. Accepted.** The old test was right, but said little when it failed. The new one is as strict: after the same 40 s, too few incidents fail the exact comparison that follows. It polls every 0.25 s, from 0.1 s, so the delays that it notes are coarser.
