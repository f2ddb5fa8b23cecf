# N5700: A count that begins within 3.5 s of a new key misses the injections of that time.

Status: open
Class: CLEAN

**Found by.** A reviewer (a model) saw 54 to 61 of 65 injections told, in 5 of 300 runs. A developer (a model) traced it.

**How it shows.** A link injects or drops a packet every 0.4 s. The key changes at one of 24 times, from 5.8 s before the chain is given up to 5.7 s after.

| The key comes before by | 3.8 s or more | 3.3 | 2.8 | 2.3 | 1.8 | 1.3 | 0.8 | 0.3 | It comes after |
|---|---|---|---|---|---|---|---|---|---|
| Injections told, of 65 | 65 | 64 | 63 | 61 | 60 | 59 | 58 | 57 | 65 |
| Drops | 65 | 65 | 65 | 65 | 65 | 65 | 65 | 64 | 65 |

That time is not vouched for. The guess that a key which ends a count does this was wrong.

**Cause.** A count reads only the logs of the last settings, and their start is a shadow. By the code, the same holds for any new settings, and for all of a backlog from before them.

**It is no limit.** Taps name each packet by both keys for 40 s.

**Not tried.** A tally could be asked for by the former key, so that one count covers both logs.

**Test.** `Coarse.Open_N5700_*`.
