# N1952: two counts in streams of keepalives do not fit the live check

Status: open
Class: TEST

**Found by.** An outside tester (a model), in [two runs](../last-promise-check.md) with `--attach inline`. The class follows the readings below, which are not shown.

- Seed 21: a keepalive that was dropped at 0.8 s was told in a stray that ends at 35.7 s, and only as a sequel. Taps had had trouble meanwhile. `may_be_a_second_trace` looks for trouble before the deed, where a stream needs it before the telling.
- Seed 31, with `--faults all clocks`: no block counts a keepalive that the firewall denied at 88.5 s, just before the traffic ended. Its block is `identical_copies`, so it is not vouched for. [N1701](N1701-loose-ends-of-the-live-check.md) has a like count.

**Test.** None in CI. The check judges only a record of real taps, which takes five quiet cores for four minutes, and seed 31's was not kept.

**Traced since,** by a model. Both look like faults of the check.

- The first is as it says, by reading: the window for trouble ends at `packet.done`, and should reach to the end of the verdict that told of it.
- The second's symptom repeats on d532ee2e. On 18 inline chains a function with `may_drop` denied one keepalive of a stream. With no fault all 18 counted it. With a restart of the witness 8 to 18 s before the denial,
  none of the 12 streams with a period of 20 or 250 ms did, and they were `identical_copies` to their ends. The six with a period of 1 s recovered, and counted it. That was one run of each.
  The manual allows it: a stream that met a tap's trouble cannot be counted until it pauses. But `check_blocks` wants an exact count from every block with no trouble within 3.5 s.
  It should leave out the blocks that `is_lost_in_a_stream` already excuses for tampering. Whether seed 31's stream had met such trouble is not known.

**The first is mended.** Seed 21 gave it again, for the same packet, as its only violation. Nothing can show which copy of a stream was dropped, so promise 3 has the finding told once with its range, and it was.
The check now looks for trouble up to the end of that range, and the kept record passes. Seed 31 was not run again, so the check of policy drops is as it was.

**Review of the tests,** by a second model. The wider window holds. It is only for a packet that has copies, ends with the finding's range, and still needs a tap's trouble.
