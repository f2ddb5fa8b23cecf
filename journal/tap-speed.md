# Speed of the taps' logic

A live packet passes eight points, and each digests and logs it. The target for the tagger alone is 10 million packets/s
a core with 500,000 connections. **It is missed.** It was 5.8 million on a quiet machine before this work, which gained
little there.

All figures below are from a machine with six times more runnable threads than cores, where repeats differed by half.
So the old and new programs were run at once on the same core, which usually gave ratios within a few percent.

## What the profile said

We expected arithmetic, since the digest was 16% of `bench verifier`. It was memory. A third of the digest's samples were
on the first load of the chain's keys. Nearly all of `PackedPackets::add` was on its first stores, and most of `Log::add`
on the log's own fields.

| Change | Why |
|---|---|
| Taps work on 32 packets at a time: find their chains, digest them, log them | Each step starts the next one's cache misses. |
| A log's hot fields share two cache lines | |
| The tagger's open run is packed, at 32 bytes a packet and not 64 | The log then copies it and does not convert it. |
| A witness's queue has blocks of 32 packets | `std::deque` allocated for every seventh. |
| Digests are written in place | A copy of what was just stored in pieces stalls. |

| Measure | After, against before |
|---|---|
| Samples in tap and packet code, all eight points (`bench verifier`, one pair of runs, scaled by the traffic generator's) | 27% fewer |
| `bench tagger`, 100 chains, `auto`, four pairs | 0% to 5% faster |
| 1 chain, `connection` | 4% to 11% faster |
| 2,000 chains | from 22% slower to 57% faster: too noisy to tell |

The tagger's figures include the flow table that never rehashes ([flow-policies.md](flow-policies.md)), which costs one
more cache miss for each look-up than Boost's did.

## What failed

- The first prefetches left the misses where they were. The likely cause is that GCC takes a function that only calls
  `__builtin_prefetch` for a pure one and drops the call, so `base/prefetch.h` uses the instruction itself.
- Prefetching a fixed 24 packets ahead in the flow table was 4% slower than whole passes over the run.
- Two buckets a flow, not four, was 3% slower.
- Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) were 18% faster in one pair of runs on different cores. We did not
  adopt them: a fault on one can stall the data thread.

## What remains

Counting packets into their flows is nearly a third of the tagger. Its samples sit on the prefetches themselves, which
suggests page walks over 60 MB of flows and probation slots. The digest is a seventh. `malloc` is still 15% of
`bench verifier`; we did not separate the taps' share from the verifier's and the simulator's.
