# N5700: A count that begins within 3.5 s of a new key misses the injections of that time.

Status: fixed
Class: CLEAN

**Found by.** A reviewer (a model) saw 54 to 61 of 65 injections told, in 5 of 300 runs. A developer (a model) traced it.

**How it showed.** A link injects or drops a packet every 0.4 s. The key changes at one of 24 times, from 5.8 s before the chain is given up to 5.7 s after.

| The key comes before by | 3.8 s or more | 3.3 | 2.8 | 2.3 | 1.8 | 1.3 | 0.8 | 0.3 | It comes after |
|---|---|---|---|---|---|---|---|---|---|
| Injections told, of 65 | 65 | 64 | 63 | 61 | 60 | 59 | 58 | 57 | 65 |
| Drops | 65 | 65 | 65 | 65 | 65 | 65 | 65 | 64 | 65 |

**Cause.** A count read only the logs of the last settings. So it missed all of a backlog from before any change. It left out a function whose permissions had changed, and did not run at all before a new path or a removal, or beside an instance that had left or was silent.

**Fix.** It [counts through changes](../counting-through-changes.md) of each of those kinds.

**Test.** `NewSettings.N5700_*`, `BacklogBeforeAChange.N5700_*`, `CoarseFunctions.N5700_*`.
