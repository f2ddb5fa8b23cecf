# K106: the suite's seeds and histories are a sample that passes, and larger samples fail

Status: open
Class: TEST

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** CI plays seeds 1 to 300, and one pair of events in 200.

**Judgement.** A fixed sample is right for CI, but is no evidence that the rest pass.

**A larger sample,** at `78572f1` with the narrower audit: nine of the 7,000 seeds from 8,000,001 fail. None has a false clean.

| Seeds | What |
|---|---|
| 8003844 | False drops after an overrun. It passes with the fix of [N542](N542-seam-past-a-lost-run.md). |
| 8003234, 8004467 | A finding on untouched traffic, as in [N42](N42-untouched-traffic-in-the-simulator.md). Not traced. |
| 8001977 | An injection is told in a block of 4 s before, while a later witness is paused and full. 72 played stories did not show it. |
| 8005527, 8005884 | An injection is not told. Not traced. |
| 8000974, 8003811, 8006164 | [K57](K57-unknown-or-behind-after-faults.md) |

For the histories see [K41](K41-copies-and-a-second-event.md).

**Pinned seeds.** A developer (a model) took out each fix that named no other test, one at a time. Only two of the eleven were still shown by their seeds.

| Fix | Its seeds, without it | Direct test, which fails without it |
|---|---|---|
| N1243 | Fail | `Firewall.N1243_*` |
| N1404, first cause | Fail | None |
| N1404, second cause | Pass | `Firewall.N1404_*` |
| N1404, third cause | Pass | None. 48 played stories of a witness paused across two keys gave no finding, with the fix or without. |
| N1242, N1424 | Pass, so removed | `Firewall.*` |
| N1244, N1421, N1422 | Pass, so removed | `Judging.*` |
| N1401 | Pass, so removed | `Excuses.N1401_*` |

N1243's old code is gone, so its labels were made to be renamed as tags are. Our hand-made cases for N1242 and N1404 passed without the fixes.
The present ones are the shortest of 60,000 random small logs whose answers differed.

**Left.** N1404's third cause. The seeds of K39, N1240 and the keepalive's replay were not tried, since a whole design and no one line mended them. Nor were the seeds of other fixes.

**Test.** None of its own. `simulate --seeds 20000` and `CW_HISTORIES=10 build/verify_tests` show it, and take too long for CI.

**Review of the tests,** by a second model. A seed that passes without its fix is no test of that fix, and each of the six has a direct one. We did not take the fixes out again. Nothing showed those runs to be wrong, though, and the entry does not say that they still passed with the fixes in. They should be put back as plain seeds.

Those six pinned tests are back, beside the direct ones.

**Test of what is open.** `Simulations.Open_N4300_*` plays the seeds that fail in the larger samples.
