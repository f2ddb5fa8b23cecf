# Where heirs and crowds spend their time

A developer (a model) profiled three benches that miss their targets, and mended the worst gap of each. **All three still miss.** Every run was on a few cores of a busy machine, and none had a wrong verdict.

## 500,000 flows

`bench failover --runs kill --seconds 16 --disturb-after 8`, with the whole cluster on 10 cores ([N1812](bugs/N1812-one-verifier-falls-behind-500000-flows.md)).

**The ledger had become dearer since 0.7.0,** and nobody had timed it. Its leader was the first thread to fill.

| Share of the leader's thread | What it did | Now |
|---|---|---|
| 8.6% | Read back the flow index's rows, since each write emptied its cache of them | Forgets only the buckets that it writes |
| 6.8% | Built a protobuf message of coverage for each verdict | A struct of five numbers |
| 4.4% | Searched the store for the zones of pages that it had just sealed | Keeps the last 16 |
| 23% | Encoded and decoded pages | Their helpers are inlined |

An heir's own thread was full for its first 0.5 s while its spill threads were idle, because taking in a backlog did not count as work for them. Now it does. The five changes were timed together.
The cache of rows cannot go stale: an append marks its buckets as in the open window in the same write, and expiry spares such buckets.

| | 0.7.0 | Before | After |
|---|---|---|---|
| The ledgers' CPU, s | 37.4, 36.3, 36.4, 37.4 | 39.4, 40.1, 41.9 | 36.1, 35.1, 36.5, 37.1 |
| Slowest verdict with no fault, s (target 2) | 1.81, 1.88, 2.21, 2.62 | 1.77, 1.76, 3.70 | 1.76, 1.76, 1.74, **2.90** |
| Behind in all, with a kill, s (target 3) | 7.6, 5.0, 5.4, 5.5 | 4.1, 7.4 (profiled), 8.8 | **3.1, 5.3, 3.6, 4.2** |

**What stands in the way.** The runs over 2 s with no fault fell behind at their start, when all 500,000 flows are new and must be indexed at once. So did the two worst with a kill. After a kill all 10 cores are busy for 1.4 to 2.2 s, so these cores cannot show what an heir with its own would do.

## 8,000 quiet chains

`bench cluster --attach inline --even --chains 8000 --rate 2000 --servers 1 --verifier-pool 3`, on 5 or 6 cores. `server expel` renews every key, and 20 s later the verifier is drained ([P27](bugs/P27-drain-after-new-keys.md)).

**We had guessed at the cost of a quiet chain.** With the kernel's taps, 8,000 of them take 0.3 of a core, with a flat profile. It is 0.6 to 0.9 while two keys overlap, since every run is then fetched.

| Step | Longest time behind, s | Backlogs skipped |
|---|---|---|
| Before | 46, 41, 43 | 0, 0, 6,725 |
| 1. A quiet chain's run counts as a part of a full one in a pull. A pull had fetched only 24 runs, of one packet each. | 37, 32, 40 | 11, 24, 40 |
| 2. One step for all taps' answers, where there was one for each | 14, 33, 24, 31, 21 | 0, 0, 0, 1, 0 |
| Not kept: fetches count towards a checkpoint, so that replays are short | 20, 14 | 0, 0 |

The 14 s of step 2 and the last row are from the same quiet minutes. The others of step 2 had builds and CI beside them, and its last two alternated with the last two of step 1. Step 2's commit gives only the best figure.

Step 2 changed the three golden checkpoints that follow a new key, edition 5's too. The steps fall elsewhere, so the saved core and places hold other values. The marks and the verdicts are the same byte for byte, and no code that writes or reads a format changed.

**A checkpoint when a drain begins was not built.** The last row shows that a fresh one does not help: an heir still reads 11 to 22 runs of each chain again, and fetches them.

**What stands in the way.** The heir's one thread is full, and its profile is flat: reports take 12%, and statistics and tending 5% each. The new keys alone put the verifier 4 to 8 s behind.

A tap's `Bindings::set_chain` now walks only the bindings that have suspects. Saves, which pack all bindings, are 10 µs apart for each, so with 8,000 a change is on the disk up to 80 ms later. Neither was timed.

## Adding a crowd's chains

`bench crowd --servers 4000 --chains 25600 --agents-only --applies 4`, on 8 cores ([N1745](bugs/N1745-control-past-its-size.md)).

About 45% of group 0's leader went on syncs and their sockets, 21% on applying, and 14% on news for gateways and ledger nodes. A tap was woken when its chain was added, and again when it was placed. Each time it synced at once, and again when the news was on its disk.
Now, while 32 chains or more wait to be placed, a new one wakes its taps only once it is. And a tap in a crowd waits up to 50 ms for its disk, so that one sync does for both.

| | Before | After |
|---|---|---|
| Time to add the chains, s | 36.2, 34.0, 37.3, 34.4 | 23.0, 25.2, 20.3 |
| The ledgers' CPU, s | 127 to 140 | 91, 101, 80 |
| The busiest one's | 18 to 20 | 12.6, 13.9, 11.1 |

**What stands in the way.** That is 0.43 to 0.54 ms of one node for each chain, so 160,000 would take 70 s or more. We did not run that size.
