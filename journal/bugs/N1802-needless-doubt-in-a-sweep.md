# N1802: About four of 100,000 simulated seeds doubt more than the checker allows.

Status: open
Class: CAUTIOUS

**Found by.** The sweep of [N1800](N1800-false-findings-in-a-sweep.md).

**How it showed.** On 27175e74, nine seeds had a block of unknown contents with no cause that the checker knew, or too wide a range. Seeds below follow 27251169340, unless they are given in full.

**Seven are mended.**

| Seeds | Whose | Cause | Now |
|---|---|---|---|
| 14702, 16816, 46467 | Product | [N1425](N1425-copies-unknown-reason.md) | |
| 54938 | Product | A finding's range counted a block of the log before, whose flow had the same number. | A range stays within its log. |
| 39819 | Product | A fetched packet was looked at as a repeat only if it was not found below. So a stream's last run was not fetched, and its wide bounds made 0.9 s of copies seem to last over 1 s. | Every fetched packet is. |
| 47297 | Checker | It ended a paused tap's lapse at the last packet missed. The tap can only end it when it wakes. | So does the checker, for `identical_copies`. |
| 15266 | Checker | A harmed copy's block shared its time with the record of an overrun log, so the checker did not know its packets. | It allows `identical_copies` there. |

**What is left.**

- In 98939643008801 the last run of such a stream is still not fetched. The likely cause, not confirmed, is that `Repeats` overlooks one in eight. The 21 first copies are unknown.
- In 61977 the tagger took new settings 10 s late, after lost messages. Its blocks were `no_evidence` until then, which was 0.6 s into the time that the checker wants calm. Why its old log's runs could not be recovered meanwhile was not traced.

**Test.** `Simulations.N1802_DoubtNoMoreThanTheyNeed` has the seven. The two have none, since an expected failure by seed would turn red with any change in the nodes' messages.
All nine were drawn before the faults had dice of their own, so `simulate --seed` plays them only up to b074d3e6.

**Since.** The sweep of [U13](U13-27-100-000-fresh-simulated.md) found five more, which were read and not traced. `Simulations.Open_N1802_*` has them.

| Seed | What |
|---|---|
| 73100014022 | `identical_copies`, as a tagger wakes from a pause of 4 s |
| 73100023783, 74200006013 | `identical_copies`, in the blocks after a tap's gap |
| 73100027203 | A stray of `tap_blind`, 10 s after the last fault |
| 73100032461 | `no_evidence`, in a block with an altered copy |

**Read again,** by a developer (a model). Only 73100027203 and 74200006013 still play their stories.
In the first, an exit restarted 17 s before a move, and its record had been given. The new owner's cursor seems to be from before that restart, since a quiet chain saves a checkpoint only every 20 s. `LostTime` then records a second gap, from the last verdict to the move.
To leave that out, one must trust the last verdict's date, which a step of the wall clock may have moved. A checkpoint once such a gap has passed would do, and was not tried.

**Review of the tests,** by a second model. The last sweep's seeds were added to this open bug's expected failure and none was taken out, so it takes more to close it than before.

**Seed 2725116934039819 again.** New polls and runs moved its story, and it read `identical_copies` though no copy was harmed. A developer (a model) traced it. A stream of 348 copies lasted 0.897 s, and the firewall blocked its last seven.
`Rebuilder` looked for repeats only among the packets that passed, so it did not fetch their run, and its wide bounds stretched the stream past `kLongestCopies`. That rule is older than the change.
Now a run is also fetched if it lists two identical packets as absent, which clears the seed. A lone blocked copy still is not noticed, and the cost under a flood of blocked copies was not measured.

**[A later sweep](../a-hundred-thousand-seeds.md)** had 13 in 91,000 seeds. Two of the six that were read follow an `unchecked_change` of [N5202](N5202-two-seeds-read-unknown.md). The rest were not traced, such as 7200000012293, 7200000012767 and 7300000008861.
