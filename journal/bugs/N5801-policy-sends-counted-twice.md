# N5801: After a verifier's crash, a few of a function's own packets are counted twice in `policy_sends`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with `faults --ips-drops 0.05 --only move_old_owner_killed`. A build from before the speed work has it too. No fault test had a function that sends.

**How it showed.** `policy_count: functions sent 1139 packets, but verdicts show 1142`. In 150 simulated runs of 8 crashes each, 746 of 112,449 were counted twice and none was missed.
No outcome or finding was wrong. With no crash the count is exact.

**Cause.** By reading, `Attribution::add_sent` puts such a packet in a block by its time. A verdict that only counts them is saved with no checkpoint, so the next owner meets them again.
It places the clocks anew, and may put one in the block after the one that has told it.

**Rule.** A verdict that counts a function's own packets is saved with a checkpoint, as one with a finding is. That made all 150 runs exact, and two real ones.
It was first reverted for [its cost](N5802-own-packets-cost-a-checkpoint.md), and then taken after all, since a right answer comes first. A count in the mark has since replaced it.

**Test.** `OwnPackets.N5801_*`, which was the expected failure.
