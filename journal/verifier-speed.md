# The verifier's speed

## The problem

The target is 10 million packets/s a core. On a quiet machine `bench verifier` gave about 3.1 million on the
reference mix, and 1.4 million under the `connection` policy. **The target is still missed.**

The mix has 2,240 chains, and most bring a few packets a poll. A chain's state is about 9 KB, so it has left the
cache by its next turn. The profile was flat, and its top entries were functions that do almost nothing but are the
first to touch something: `Settler::settle_head` 9%, `ChainVerifier::progress` 6%, `Settler::release_ready` 4%.
With few chains the same code is fast: a real verifier process took 1.07 s of CPU for 7.7 million packets of 20,000
calls on 20 chains, TLS and ledger writes included, which is 7 million a second ([failover.md](failover.md)).

## Options

`bench verifier --seconds 10`, in millions of packets/s a core, two runs each. The machine was at a load of over
100, and everything ran at about half its quiet speed, so all five variants ran side by side. Trust the ratios only.

| Variant | Reference mix | `connection` | |
|---|---|---|---|
| Before | 1.58, 1.73 | 0.80, 0.89 | |
| **Prefetch** | 2.16, 2.30 | 0.85, 0.92 | Kept: a third faster on the mix; within the noise under `connection` |
| Prefetch and huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 2.51, 2.54 | 0.95, 0.95 | |
| Prefetch and jemalloc (`LD_PRELOAD`) | 2.96, 3.00 | 1.20, 1.27 | Now linked into every program |
| Prefetch and mimalloc (`LD_PRELOAD`) | 2.69, 3.06 | 1.16, 1.33 | |

The prefetching has two parts. A link looks up the feeds of 32 news at a time before it uses any, so their misses
overlap. And the service asks for the next six chains' state while it works on one, one pointer deeper for each
step nearer. Neither can change a decision.

Another allocator was worth a further third. The two were level, and jemalloc is the one that RocksDB is mostly run with.

Where a verdict comes with every second packet (`bench failover`), the cost was the life of a block. Open blocks now lie
apart from their hash table and are prefetched, a round sorts keys and not blocks, and lists are sized once. With jemalloc
that took a verifier from 16 to about 10 s of CPU for 16 s of that traffic.

## What remains

| Cost | Share | A cure, not built |
|---|---|---|
| Waiting in the prefetches themselves | 20% on the mix | Smaller chains. Most of a hop's state serves only runs that do not add up. |
| Making traces, copying them at each of seven hops, and summing them | 16% on the mix | Let a run that adds up pass as a range over the exit's buffer. |
| A block's life: opening, closing, describing and freeing it | 40% under `connection` | Each DNS packet is a block, with a connection on the heap that is cold when it is read and freed. |
| The rig's own ledger and event queue, which are charged to the verifier | about 12% on the mix | |

Summing a run of plain traces without a branch took that step from 10% of the profile to 4%, which the runs cannot resolve. Passing a
run up as a range was sketched and not built: a busy chain always leaves a few packets in each stream, so the buffers would still be
copied, and the copies are only 8%.

## Idle chains

`bench idle` runs real processes: five ledgers, a gateway, five taps and a verifier. In percent of a core, side by
side on the same loaded machine:

| | Verifier | Ledgers | Taps and gateway | All |
|---|---|---|---|---|
| 10,000 chains, before | 7.4 | 11.5 | 1.5 | 20.4 |
| 10,000 chains, after | 5.5 | 10.9 | 1.5 | 17.9 |
| 1 chain | 1.4 | 8.8 | 1.5 | 11.8 |

A later run of the second row gave 4.3 and 14.6. The ledgers' share was wake-ups, at about 100 us each on this VM, so
the next steps were to have fewer. On six cores of a loaded machine:

| | Verifier | Ledgers | Taps and gateway | All |
|---|---|---|---|---|
| Before | 5.2 | 14.6 | 2.2 | 22.0 |
| Raft's messages get no answers; idle followers answer one heartbeat in three; a calm process ticks every 75 ms | 4.3 | 12.8 | 1.7 | 18.7 |
| The control plane's timers share that beat; among thousands of chains, one that is on time is asked every 0.5 s | 3.2 | 5.1 | 2.6 | 10.8 |

**The target of 5% in all is still missed.** The wrong guess was Raft: the larger cost was four unrelated timers in each
ledger, one of them at 20 ms. What is left is heartbeats, and ten pulls a second from each tap. Letting idle groups and idle
links sleep would remove those, but only on a cluster with no traffic at all.

The worst cost that grows with chains was the verifier's. Ten times a second it asked each chain how far it was
complete, which read all eight points. Now a chain *rests* while it is idle, its verdicts are saved and its feeds
keep up with their links. It then answers from the links alone, and its upkeep stops. Two thirds of the verifier's
idle time is still in that one call, probably as one cache miss a chain. Resting chains that share their taps could
be reported as one.

## Wrong guesses

- That `__builtin_prefetch` is enough. GCC found that the functions which only prefetch have no effect, and removed
  most of the calls: eight prefetch instructions were left in `chain_verifier.cc`. Hence the empty `asm`.
- That glibc's `unlink_chunk`, at 29% of one profile, was the bottleneck. That profile took in the replay after the
  benchmark kills its verifier, which is outside the timed part.
