# N5801: After a verifier's crash, a few of a function's own packets are counted twice in `policy_sends`.

Status: open
Class: WRONG

**Found by.** A tester (a model), with `faults --ips-drops 0.05 --only move_old_owner_killed`. A build from before the speed work has it too. No fault test had a function that sends.

**How it showed.** `policy_count: functions sent 1139 packets, but verdicts show 1142`. In 150 simulated runs of 8 crashes each, 746 of 112,449 were counted twice and none was missed.
No outcome or finding was wrong. With no crash the count is exact.

**Cause.** By reading, `Attribution::add_sent` puts such a packet in a block by its time. A verdict that only counts them is saved with no checkpoint, so the next owner meets them again.
It places the clocks anew, and may put one in the block after the one that has told it.

**Tried.** The commit "Save a checkpoint with every verdict that counts a function's own packets" is one line. It made all 150 runs exact, and two real ones.
It was reverted for its cost on any chain whose firewall rejects. In one run each of 20,000 packets/s on 60 chains, with 1% rejected:

| | Without | With |
|---|---|---|
| The verifier's cores | 0.108 | 0.226 |
| Bytes to the ledger for each packet | 3.7 | 85.8 |

**Not tried.** Place the packet by the order of the logs, as an injection is (`Finding::beside`). Or keep in the mark how many have been told since the checkpoint, and let a replay leave out that many.

**Test.** `OwnPackets.Open_N5801_*`.
