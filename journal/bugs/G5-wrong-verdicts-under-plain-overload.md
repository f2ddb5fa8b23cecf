# G5: Two overloaded runs ended with 128,709 and 982 packets that had no verdict, and nobody checked that one came.

Status: not a bug
Class: LATE

Nearly all were the checker's own: see [true-fates.md](../true-fates.md) and `RandomHistories.G5_RightVerdictsPass`. The rest were the old verifier's, where its taps' rings overflowed, and went with [deciding by counts](../deciding-by-counts.md).

    chainwitness-lab bench cluster --attach kernel --rate 900000 --servers 3 --seconds 10 --seed N

We ran that on 12 cores of a machine that others kept busy, so the lab could not offer the whole rate. These are all the runs. None had a wrong verdict, and none had over 0.1% timely coverage.

| Seed | 91001 | 93001 | 93002 | 93003 | 93004 | 93005 | 93006 | 93007 | 93008 | 93009 | 93010 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of packets/s offered | 761 | 735 | 689 | 544 | 500 | 535 | 620 | 429 | 244 | 248 | 328 |
| The machine's load | 17 | 44 | 48 | 57 | 61 | 62 | 81 | 108 | 145 | 134 | 125 |

93007 and 93009 exited 1 all the same: 128,709 and 982 packets still had no verdict when the bench stopped waiting. Verdicts were taking over 20 s by then. We did not check that they came later.

With rings of 1 MiB, `--rate 300000 --servers 2` on four cores gave the old verifier 15 to 828 wrong verdicts a run. Two runs of the new one had none, with 664,000 and 716,000 packets in `tap_overflow` blocks.

**Reopened.** This entry was "under plain overload, the lab reported wrong verdicts", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Two overloaded runs ended with 128,709 and 982 packets that had no verdict, and nobody checked that one came. If none did, promise 2 is broken.

By reading, a developer (a model) found one way for a verdict never to come. A shed chain's backlog waited for as long as others had work, and that wait did not count toward its skip. It now does. The runs were not repeated.

Another developer (a model) ran the command with a lab that waits 200 s for the last verdicts, where it usually waits 20. Seeds 93007, 93009 and 93010 ran on five cores at a load of about 100, and offered 326, 171 and 275 thousand packets/s.
Verdicts took up to 19.9, 18.1 and 19.5 s. On two cores the first two offered 40 and 49 thousand. In all five every packet had its verdict or record, and none was wrong.
The checker counts a packet as unjudged only while its reader is told that it is behind, so the two old runs may just have ended too soon. But no new run had a verdict over 20 s late, so that is not shown.

**Real programs** cannot show it on one machine: the lab starves before the verifiers are 20 s late, and how late they are turns on the machine's speed.

**Closed,** by a developer (a model), with the check that was lacking. In `HeavyChain.G5_*` each step takes 25 s for a minute, so verdicts are over 20 s late, and in the end every block has its verdict or record.
Seeds 93007 and 93009 of the command above ran again on three cores. They offered 70 and 61 thousand packets/s, verdicts took up to 15 and 18 s, and no packet lacked one. The two old runs cannot be repeated.

**Checked** by a second model, which wrote none of it. The test shows what was asked, in simulated time only. The checker's rule makes an early end the likeliest cause of the two old runs.
