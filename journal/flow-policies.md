# Flow policies

Coverage is simulated (`chainwitness-lab bench channel --flows POLICY`, seed 1, reference path). The captures are
inputs from `../shared`: 100 runs each, their last 2 s aside.

## The question

Which connections get a flow of their own? The starting design expected this to decide coverage, since a flow had
to carry its own MAC. With rounds it hardly does. It decides cost, and how finely a tenant can read.

| Packets covered | `connection` | `chain` | `auto` | Starting design's model, whole chain (not our run) |
|---|---|---|---|---|
| Reference mix | 99.7% | 99.7% | 99.6% | |
| DNS server | 100% | 100% | 100% | 99% |
| Teams | 81% | 93% | 92% | 82% |
| Web | 96% | 98% | 98% | 99% |
| Mobile voice | 98% | 98% | 98% | 98% |
| Video call | 91% | 91% | 91% | 91% |
| SIP/RTP | 99% | 99% | 99% | 99% |

| On the reference mix | `connection` | `chain` | `auto` |
|---|---|---|---|
| Packets a verdict | 3 | 500 | 106 |
| Manifest bytes a packet | 11.0 | 0.16 | 0.31 |
| Packets in a flow of their own | 100% | 0% | 38% |

`auto` is the default. It gives calls and transfers their own verdicts for a fortieth of the verdicts of
`connection`, which alone would break the budget of 2 bytes a packet. `connection` also loses on bursty traffic: a
short connection's 1.5 s run from its own last packet, while the pool's run from the end of the round.

## Finding sustained connections

A table of all recent connections would grow with a flood. `auto` keeps at most 16,384 slots a chain, of 8 bytes.
Each follows one connection, whose packets add two to its grip while another's take one off, so a call outlasts the queries that share
its slot. In the test, a call among 200,000 new connections a second gets its flow, and no other connection does.

The bar is 16 packets over at least 0.4 s. Raising it to 32 over 0.9 s moved no capture by a point, and left fewer
packets in flows of their own (43% against 58% on the web capture), so the lower bar stayed.

## Speed

`chainwitness-lab bench tagger`: the whole tap without sockets (parsing, digest, holds, flows, MACs, log), on 128-byte
frames of 500,000 connections in random order. Single runs on a shared, busy machine, where repeats differed by a
quarter.

| Chains | Policy | Million packets/s a core |
|---|---|---|
| 100 | `auto` | 5.0 to 5.2 |
| 100 | `connection` | 5.5 to 6.5 |
| 100 | `chain` | 6.9 to 8.9 |
| 1 | `connection` | 8.4 |
| 1 | `auto` (nearly all pooled) | 13.2 |
| 2,000 | `auto` | 3.5 |

The target of 10 million is **missed** with 500,000 flows. The path of one packet touches no large table, since
blocks are counted when a run closes, in a pass that overlaps its cache misses. That pass is still a fifth of the
profile and the digest a sixth; much of the rest is misses on each chain's own state. Not tried: a flow table with a
true prefetch, and huge pages.

That table is from before the changes in [tap-speed.md](tap-speed.md).

## Closing a big round

One chain with 500,000 flows stalled the tagger for 38 ms when its round closed, and for up to 57 ms on a busy machine.
That held packets past `max_delay`. The flow table's rehash, the encoding of the round and the freeing of an idle chain's
table also grew with the flows.

| Option | Why not, or why |
|---|---|
| Fewer flows a chain | Gives up the `connection` policy at the scale that it is for. |
| Many small rounds | Each needs a MAC, and a lane carries only a few a second. |
| Close on another thread | The logic would no longer run from a seed in one thread. |
| **One round, closed in parts** | One flag in the manifest. The verifier joins the parts, so MACs and verdicts are as before. |

A tick now visits about 1,024 flows, over all chains, and leaves the rest due. The table is linear hashing over pages, so
it never rehashes, and a sweep from the top down survives additions and removals. Only the last part's flows can get own
lanes, since the others may have opened their next block by then.

The longest turn of `bench tagger`, in CPU time, on a machine with six times more runnable threads than cores. Each turn
also forwards 1,000 packets, which takes 150 to 300 us there.

| Case | Before | After |
|---|---|---|
| 1 chain, `connection`, 500,000 flows | 41 to 57 ms | 0.5 to 1.2 ms |
| 1 chain, `auto`, 16,000 connections | 1.3 ms | 0.5 ms |
| 100 chains, `auto` | 0.9 to 1.5 ms | 1.1 to 1.5 ms |

What is left in the last row is not rounds. We think it is many chains' runs filling in one turn, at a tenth of a
millisecond for each 512 packets, and the log's eviction; we did not confirm it. A round is still closed whole when its
chain is removed or changed, and when a packet comes after a stall that outlasted a block.
