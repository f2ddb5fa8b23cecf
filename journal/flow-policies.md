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

A table of all recent connections would grow with a flood. `auto` keeps at most 16,384 slots a chain, of 12 bytes.
Each follows one connection, and another's packet takes one off its count, so a call outlasts the queries that share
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

One chain with 500,000 flows stalls the tagger for 38 ms when its round closes, which holds packets past
`max_delay`. That is why `auto` stops at 16,384 flows a chain. `connection` has the stall.
