# When to switch to deciding by counts

The verifier's guessing has been replaced by a counting core on a line of work of its own, which ends at `55e83b20`. That commit is in this history, but none of its changes is in this tree.
Its own journal has the designs: `deciding-by-counts.md`, `recovering-runs.md`, `handing-over-the-core.md`, `captures-by-counts.md` and the taps' four entries. All developers and reviewers were models.

## Side by side, or apart

| Option | Outcome |
|---|---|
| Both verifiers in one tree, behind a switch | Not taken. The taps' records change too (families, retired logs, no returned packets), so every tap would have had to serve both. |
| Apart, with the old one deleted at once | Taken. The interfaces were settled in 15 minutes, an honest chain read clean after 35, and the demo passed after 40. |

## Why it is not merged

The live cluster, the demo and capture files run on it, and it closes about 45 known wrong answers. But it also gives wrong answers that the old verifier does not.

| | 207f277's deciding | By counts |
|---|---|---|
| Fresh simulated seeds that fail | 3 of 3,000 | About 210 of 16,000: 1 false `intact`, 8 deeds told twice, 35 misnamed, 36 untold, 127 needlessly unknown |
| Scripts of mended bugs that fail again | | K28 and N242 accuse honest traffic; N480 counts packets twice; N910 |
| Verifier's cores at 8,400 packets/s | 0.052 | 0.112 |
| Bytes beside each packet there, but for the feed | 15 | 77, before the checkpoints were shrunk |
| Honest random capture chains that are accused | 10 of 2,400 | 0 of 2,400 others |
| Lines in `src/verify` and the core | 15,077 | 13,890 |

The costs are of one run each on a loaded machine. Several of its suites pass only because these faults are marked as expected failures (N1220 to N1223, N1240 to N1243).

A false accusation of honest traffic is worse than any one of the bugs that the switch ends, so it waits for those to be mended.

## A wrong guess

The prototype had passed millions of generated histories, so the core was thought to be the risk that had been retired, and the rest to be plumbing. The core did hold: its own 3.4 million histories had no finding without a deed.
Most faults that were traced lie around it, where real logs meet it: logs that overrun during a replay, a change of keys or functions beside a gap, and the naming of a deed among copies. The generator plays none of the first two.
It also grew from 1,000 lines to 4,140 once it had sources, edges, a cap and a saved form.
