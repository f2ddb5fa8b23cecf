# Speed of `tag` and `verify`

Both were timed on made-up captures of 200,000 and 2,000,000 frames of 74 bytes, in shapes that nothing had been tuned to,
whole and damaged in several ways. Figures are CPU seconds and peak memory, from single runs on a shared machine. A capture of a
few frames takes 30 ms, mostly to load libraries.

| 2,000,000 frames | `tag --index` | `verify` | With `--entry` | And a tenth dropped | And a tenth altered |
|---|---|---|---|---|---|
| 2,000 calls | 0.6 s, 24 MB | 0.6 s, 37 MB | 0.7 s, 38 MB | 2.0 s, 64 MB | 4.0 s, 85 MB |
| One connection | 0.8 s, 23 MB | 0.6 s, 32 MB | 1.1 s, 35 MB | 2.9 s, 59 MB | |
| 5 packets/s, for days | 1.2 s, 23 MB | 3.0 s, 68 MB | 3.1 s, 61 MB | 3.9 s, 48 MB | 5.5 s, 53 MB |
| 500,000 new connections a second, `--flows connection` | 2.6 s, 139 MB | 2.8 s, 293 MB | 3.3 s, 259 MB | 4.5 s, 299 MB | 10.8 s, 359 MB |

Those take 5 to 13 times as long as a tenth of the frames. Four cases did not, and three of them were in code that the live
verifier shares, where one chain could have held up the others.

| Input | Cause | Before | After |
|---|---|---|---|
| 200,000 frames, all altered | Pairing each with its lost original searched back to the last unaltered packet. | over 40 s | 1.3 s |
| 200,000 slow frames, whole | Each question for sums, and each answer, walked all waiting runs. | 1.9 s | 0.3 s |
| 2,000,000 identical frames, a tenth dropped | Taking one copy moved all later ones. Then each late copy rechecked 400 ms of others, with a search for each. | over 40 s | 2.5 s |
| 200,000 slow frames, all altered, without `--entry` | False matches of markers moved the timeline; see below. | 4.9 to 12.5 s | 0.45 s |

The runs also showed two wrong answers. A log id's last bit had just come to mean that an earlier log existed, and `tag`'s ids
are odd, so `verify` began with a false record of a lost log. And without `--entry`, a run that had one packet too many left
its last but one over. The next run took it and left one in turn, so one duplicate could spoil the rest of the capture. The
surplus is now left at the run's start.

## Markers that match by chance

A profile of the last case pointed at two scans in the verifier, of loose ghosts and of a run's candidates, and the first
plan was to make those cheaper. But the same file cut to 10,000 frames gave 484 `inject` findings, dated minutes before its
first packet. The scans were long because the timeline was wrong. Without `--entry` the aligner knows only a 24-bit marker
for each run. When nothing matches it compares up to 2^20 packets with 2^20 markers, so 200,000 slow frames give about 2,000
false matches. Its vote did not stop them, since the voters were false matches too. Each jump put thousands of packets at one
instant, or outside the manifest's time. The wrong manifest for an honest capture is the same input.

A marker now moves the timeline only if so few pairs were tried that chance has odds of 2^-12, or if a following match is as
far from it on the timeline as on the capture's clock. The first rule keeps stalls and short captures working, where no clock
agrees. Ten times the frames now take 8 times as long (0.04 and 0.32 s), not 100 times (0.02 and 1.9 s). In a sweep of 44 damaged
captures at 5 to 50,000 packets/s, only four results changed. They lost all their findings (501) and most of their strays,
and none had a different count of clean blocks.
