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
| 200,000 slow frames, all altered, without `--entry` | Runs and rounds pile up, and are scanned again for each. We did not find why they pile up. | 12.5 s | over 6 s: **not mended** |

The runs also showed two wrong answers. A log id's last bit had just come to mean that an earlier log existed, and `tag`'s ids
are odd, so `verify` began with a false record of a lost log. And without `--entry`, a run that had one packet too many left
its last but one over. The next run took it and left one in turn, so one duplicate could spoil the rest of the capture. The
surplus is now left at the run's start.
