# Sharing a verifier between tenants

## The problem

A flood's neighbours got verdicts up to 2.9 s after their blocks, and a flood that a function dropped took 4.7 GB. A quiet chain's verdict is
due at 1.82 s with no flood, so about 150 ms is all there is to lose. `bench failover` had also slipped from 6 s behind to 14, and on a busy
machine gave up 450,000 verdicts.

**The failover is back to 6 s, against a target of 3. The neighbours are still late, and under two of five floods later than before.**

## What was built

| Found in traces | Change |
|---|---|
| A flood's steps ran on the main thread until it had brought a million packets. | A chain is heavy from 32,000 packets or 4 MiB. |
| One side thread served all heavy chains, and a step cannot always be cut. | A pool, of which a tenant gets half at most. |
| After a failover most chains got too little in each answer to count as heavy. | One that is behind and must queue goes to the pool too. |
| A chain that caught up faster than the ledger saved was set aside, replayed, and in the end given up. | It waits for the ledger. |
| A pull of 128 runs in full took an overloaded tap over 100 ms, with everyone's news behind it. | 24 for a tenant, and down to 3 from a slow tap. |
| Nothing bounded a tenant's memory. | A tenant may hold as much as is still free, and then skips its largest chain's backlog. |

Memory is estimated from counts of records. The allocator's counters for each thread would be exact, but a step frees what another thread
made. With `memory_mib = 1024` the process still peaked at 1.46 GB, since freeing takes time.

Heavy had also meant overworked. Once memory alone could make a chain heavy, one that only waited for late packets was given up, and a test of
stall after stall lost a third of its drops. Now only time with a step queued or running counts.

## Figures

Three runs each of 6eb70a2 and 3d1a5b3, on a 32-core VM that ran the six cases side by side and nothing else. The deciding, the taps and the folding of
quiet chains also changed between the two, so neither gains nor losses are these changes' alone. Each flood is
`lab/storms.py PROGRAM --servers 5 --chains 40 FLOOD`, with the whole cluster and both senders on four cores.

| | Before | After |
|---|---|---|
| Neighbours' slowest verdict, `packets` | 1.90 to 2.18 s | **2.26 to 2.52** |
| `connections` | 1.95 to 2.26 | 2.02 to 2.21 |
| `chains` | 2.46 to 2.77 | **2.90 to 3.55** |
| `injected` | 1.83 to 2.07 | 1.82 to 1.85 |
| `swallowed` | 1.83 to 2.34 | 1.95 to 1.98 |
| `bench failover --seconds 16 --disturb-after 6`, 12 cores: behind after the kill | 12.8 to 13.8 s | 5.2 to 6.6 |
| Its slowest verdict | 10.9 to 11.7 | 5.4 to 6.3 |
| Clean verdicts that the replay called intact, of 8.7 million | 360, 104, 0 | 262, 0, 0 |
| The verifier's CPU with no fault | 11.5 to 12.1 s | 14.1 to 14.9 |

The two late floods are those that overload the taps. Eight variants then ran side by side, three times, under `chains`: the old 256 questions, 3
always, answers of 128 KiB, one thread for a tenant, a niceness of 0 or 19, and two mixtures. With all 32 cores busy every one gave 2.9 to 6.0 s,
and none stood out. So the delay is not in these limits, and their own gain is not shown. My guess, not tested, is that the flooded taps' data
threads, which have nine times the weight of others, starve the pulls, the ledgers and the gateway on those four cores. The next step is to time
each leg of a neighbour's verdict, with the ledgers on cores of their own.

An heir replays from about 5 s back, and its one thread must decode all of that. Two fifths of that thread's time was in the kernel, mostly
faulting in fresh memory. Decoding on the pool, or huge pages, may help. Neither was tried.
