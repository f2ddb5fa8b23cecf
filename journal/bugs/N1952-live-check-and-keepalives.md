# N1952: two counts in streams of keepalives do not fit the live check

Status: open
Class: TEST

**Found by.** An outside tester (a model), in [two runs](../last-promise-check.md) with `--attach inline`. The class follows the readings below, which are not shown.

- Seed 21: a keepalive that was dropped at 0.8 s was told in a stray that ends at 35.7 s, and only as a sequel. Taps had had trouble meanwhile. `may_be_a_second_trace` looks for trouble before the deed, where a stream needs it before the telling.
- Seed 31, with `--faults all clocks`: no block counts a keepalive that the firewall denied at 88.5 s, just before the traffic ended. Its block is `identical_copies`, so it is not vouched for. [N1701](N1701-loose-ends-of-the-live-check.md) has a like count.

**Test.** None.
