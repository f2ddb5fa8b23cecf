# When to switch to deciding by counts

The verifier's guessing was replaced by a counting core on a line of work of its own, which ended at `55e83b20`.
Other entries have the designs: `deciding-by-counts.md`, `recovering-runs.md`, `handing-over-the-core.md`, `captures-by-counts.md` and the taps' four entries. All developers and reviewers were models.

## Side by side, or apart

| Option | Outcome |
|---|---|
| Both verifiers in one tree, behind a switch | Not taken. The taps' records change too (families, retired logs, no returned packets), so every tap would have had to serve both. |
| Apart, with the old one deleted at once | Taken. The interfaces were settled in 15 minutes, an honest chain read clean after 35, and the demo passed after 40. |

## Why it was not merged at first

At 55e83b20 the live cluster, the demo and capture files ran on it, and it closed about 45 known wrong answers. But it also gave wrong answers that the old verifier did not.

| | 207f277's deciding | By counts |
|---|---|---|
| Fresh simulated seeds that fail | 3 of 3,000 | About 210 of 16,000: 1 false `intact`, 8 deeds told twice, 35 misnamed, 36 untold, 127 needlessly unknown |
| Scripts of mended bugs that fail again | | K28 and N242 accuse honest traffic; N480 counts packets twice; N910 |
| Verifier's cores at 8,400 packets/s | 0.052 | 0.112 |
| Bytes beside each packet there, but for the feed | 15 | 77, before the checkpoints were shrunk |
| Honest random capture chains that are accused | 10 of 2,400 | 0 of 2,400 others |
| Lines in `src/verify` and the core | 15,077 | 13,890 |

The costs are of one run each on a loaded machine. Several of its suites pass only because these faults are marked as expected failures (N1220 to N1223, N1240 to N1243).

A false accusation of honest traffic is worse than any one of the bugs that the switch ends, so it waited.

## After the merge

It was merged at acd0596d, and those faults were then mended: see [naming-deeds.md](naming-deeds.md) and [sweeping-seeds.md](sweeping-seeds.md). `bench cluster --attach kernel` ran three times on each commit, in turn,
on a quiet 32-core machine and fresh seeds, before any speed work:

| | 207f277 | 27736da |
|---|---|---|
| 84,000 packets/s on 20 servers: timely coverage | 99.99, 99.98, 99.93% | 100, 100, 100% |
| Cores | 4.69, 4.74, 4.48 | 5.45, 5.09, 5.65 |
| Other bytes a packet | 9.5, 9.9, 9.2 | 16.0, 14.1, 13.6 |
| With `--repeats 0.01`: timely coverage | 87.8, 86.1, 86.1% | 99.8, 97.1, 99.2% |
| By chain | 96.7, 97.2, 97.5% | 99.8, 95.6, 98.3% |
| 900,000 packets/s on 3 servers: offered | 890, 883, 891 thousand | 854, 853, 814 thousand |
| Timely coverage | 40, 61, 52% | 47, 38, 39% |
| Wrong verdicts there, each by its own checker | 1, 1, 0 | 0, 0, 0 |

So the right answers, with the audit of points and the other cures, cost about 16% more CPU.

## A wrong guess

The prototype had passed millions of generated histories, so the core was thought to be the risk that had been retired, and the rest to be plumbing. The core did hold: its own 3.4 million histories had no finding without a deed.
Most faults that were traced lie around it, where real logs meet it: logs that overrun during a replay, a change of keys or functions beside a gap, and the naming of a deed among copies. The generator plays none of the first two.
It also grew from 1,000 lines to 4,140 once it had sources, edges, a cap and a saved form.
