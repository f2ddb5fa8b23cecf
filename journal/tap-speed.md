# Speed of the taps' logic

A live packet passes eight points, and each digests and logs it. The target for the tagger alone is 10 million packets/s
a core with 500,000 connections. It was 5.8 million on a quiet machine before the first pass, which gained little there. After
the [second](#second-pass), single runs on a shared machine gave 5 to 11.6 million, mostly 6 to 9, so **it is not reliably met**.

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

## Second pass

The host's other tenants move a core's speed by half within seconds, so these too are ratios of programs run at once on one
core (`bench tagger`). In all, the tagger is 17%, 29% and 37% faster than release 0.1.0 in three pairs, though it closes a
third more blocks.

A small test explained the profile. Over 64 MB, random cache lines came at one in 20 ns however many were asked for at once,
with or without huge pages. So the number of lines that a packet touches sets the floor: a bucket, a flow, and half a line
each for the open run and the log.

| Change | Gain |
|---|---|
| Probation slots of 8 bytes (one in eight spanned two lines, and only the first was fetched); buckets fetched during the meter's pass; a bucket's second flow fetched too; the meter in bytes | With the next row, 13% |
| A hash of our own for VNIs. Boost 1.81 puts a hundred consecutive numbers into the same few groups. | |
| A 32-bit filter before the search of a chain's trains | 2% |
| Flows in pages of 16 KB, not 4 | 2%; 32 KB gave 5%, but costs each small chain twice as much |

The benchmark also showed a bug. A quarter of its steady connections never got a flow, because two in one probation slot
took each other's count down. A slot's owner now gains two for each one that it loses.

| Tried | Result |
|---|---|
| Count each packet into its flow as it leaves, so that misses overlap other work | 10% to 60% slower. A run's packets share a hundred pages, and a batch's do not. Huge pages took back most of the loss. |
| Fetch a nearly full run's flows, one between each two digests | 25% slower |
| Digests in batches, with their AES calls interleaved | Not built: with no AES at all, a digest of 128 bytes took 21 ns in place of 24. |
| The parser inlined, and compiled apart for plain IPv4 | 22 ns in place of 23; not kept |
| Other prefetch distances, and prefetching to the second level | 0% to 3% slower |

## After chains kept their order

One queue a chain ([chain-order.md](chain-order.md)) needs no search of trains, and we expected it to be faster. It was not: at
`bench tagger`'s rates few packets had been held anyway, and marks need a SipHash for each candidate. With the batch planner's
list, it ran 5% to 13% slower than commit 558fbad. Half of the time in adding to that list was a `rep stos` that cleared each
entry before it was filled. Without that, and with no branch in the meter, three runs at once on one core gave 6.5, 6.2 and
6.8 million packets/s, against that commit's 6.6, 6.5 and 6.8. The benchmark's outlet does not regroup, so the planning itself
is not in these figures.

## What remains

Flows are a quarter of the tagger, nearly all of it waiting for memory, and the digest and the parser are another. Entries
of 32 bytes would halve the table, but not the lines touched.
