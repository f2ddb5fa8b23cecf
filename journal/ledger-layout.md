# How verdicts are stored and found

Figures are from a 32-core VM shared with other work (load average 30 to 70), one run each. Rates moved by a
third between runs and tail times by several times; the byte counts do not depend on load.

## The problem

One five-replica group must take a million verdicts a second at 16 bytes each, and find one flow among 100
million verdicts in 50 ms. The load has two shapes that want opposite things. A busy chain appends thousands of
verdicts at once, so anything done per verdict is too slow. Most chains append one or two, so anything stored per
batch is too large.

## What was tried

`chainwitness-lab bench ledger --layout L`: five replicas in one process, mutual TLS, synced RocksDB, every verdict
read back. Busy is 50 chains of 2,000 calls; slow is `--chains 500 --calls 0`, one verdict a batch. Bytes are the
table files made of one replica's rows, indexes included, without the Raft log.

| A row for each | Busy: verdicts/s | Busy: bytes | Slow: bytes |
|---|---|---|---|
| verdict (`rows`) | 192,000 | 70.8 | 76.4 |
| batch (`batches`) | 855,000 | 12.6 | 76.4 |
| **page (`pages`)** | 999,000 (1,325,000 at load 19) | 12.3 (11.8) | 13.7 |

"Store batches" is enough only for busy chains. Pages win because the chain's head has to be rewritten by every
append anyway, for the verifier's mark, so the unfinished page can ride in it for no extra row. The price is write
amplification: the tail is rewritten until it has 48 verdicts. The two losers keep a zone for each row, which a
design made for them would not; the bare key and the undifferenced log id and time would still be over 16 bytes.

Where it is weaker:

- A flow's first verdict writes two index rows. Starting 500,000 flows at once (`--chains 10 --calls 50000`, so
  that 12% of the verdicts were first ones) gave 405,000 verdicts/s and 21.7 bytes. One-packet flows under the
  `connection` policy will be worse than that; under `auto` they stay in the pool.
- One-verdict batches cost a head each. 10,000 such chains gave 34,000 batches/s in one group, with each chain
  waiting for its last append, and 18.9 bytes at 28 verdicts a chain, where the heads still count.

## Finding a flow

These were weighed on paper and not built:

- A row for each verdict of a flow is the `rows` line above.
- Zones alone (each page's least and greatest flow) find a live flow in one page a round. But no verdict says that
  a flow has ended, and a dead flow's number stays inside some page's range while any older flow lives. Proving
  that it has no more verdicts would read a page a round for ever.
- Stopping at a gap in time would lean on the tagger's idle limit and clock, and fail by silently omitting verdicts.

So each window of about 64 rounds has a bitmap row for every 64 flows. It is exact, costs one put for 64 flows a
window, and zones then pick the pages within the window. It is written from a cache that a restart may lose, so a
test restarts one replica after every append and compares its rows with a steady one's.

`bench reads`: 100 million verdicts on 10 chains of 10,000 calls; the first or last 100 verdicts of a random flow,
through HTTP, every answer checked. Each follower has a chain of its own with four verdicts a second.

| Case | Flow p50 / p99 | Connection p50 / p99 |
|---|---|---|
| No followers, one replica, load 40 | 5 / 10 ms | 6 / 13 ms |
| 5,000 followers, first version, load 60 | 16 / 264 ms | 38 / 375 ms |
| Statuses spread over time, eight writes between other events, load 47 and 33 | 15 / 330 and 10 / 73 ms | 18 / 297 and 11 / 69 ms |
| With the changes of the next section, on six cores that a build shared | 13 / 81 ms | 17 / 86 ms |
| The same, on six cores with less beside it | **7 / 35 ms** | **8 / 37 ms** |

The target was met in that last run, with little to spare. Three longer runs (50 and 75 s, 10 million verdicts), while the
machine's load rose to over 100, gave p99s of 60 to 69 ms. The wrong guess was that the index would be the hard
part. The gateway's thread is about 60% busy, 70% of that in the kernel, with 22,000 small socket writes a second. A read
waits mostly for the read index, behind replicas that are applying a command, so a command now holds at most 256 writes.

## Following half a million verdicts a second

`bench failover` at 1 million packets/s makes 560,000 verdicts a second on 500,000 flows, and readers fell 80 s behind with
no fault. Spreading the chains over groups had changed nothing. CPU seconds for 16 s of traffic, one run a row, on six cores
of a loaded machine:

| Step | Five ledgers | Gateways | Slowest verdict |
|---|---|---|---|
| Before | 145 | 38 | 66 s |
| Leaders cache connections; JSON is put together in place; jemalloc | 53 | 10 | 7.4 s |
| A write's rows are sorted | 49 | 11 | 7.4 s |
| Connections are prefetched; fewer Raft messages; a stream keeps what it reads | 40 | 9 | 4.1 s |
| Consecutive new flows share a row | 34 | 10 | 2.2 s |

- **Naming connections was most of it.** Only a flow's first verdict stores its connection, so a read looked up the rest,
  64 rows at a time, on the guess that a page's flows are neighbours. They are only among blocks that end with their round.
  The others come in order of time, so nearly every verdict cost a scan. Storing the connection in each verdict would double
  the disk and the Raft traffic. A cache in each gateway would be filled once for each gateway, and the leader would still
  need one for address filters. Neither was built.
- **Debian's RocksDB is built with its assertions**, and a row costs 2 to 3 us to insert whatever its order, by the profile mostly in
  checks of the skip list. So only the number of rows matters. New flows mostly get their first verdicts in the order of their
  numbers, so a run of them shares a row, and an old row is simply a run of one. The index by connection still takes a row a
  flow, so 500,000 flows that start within 2 s leave readers behind for some seconds.
- **A blocked stream threw away the reads that came back**, up to 256 of them, and asked again. It now has six under way, keeps
  them, and goes on when its socket drains.
- **Insert hints failed.** With `memtable_insert_with_hint_prefix_extractor` ledgers aborted within seconds under load, though
  the store's tests passed. RocksDB 7.8 shares one hint between rows and range tombstones
  ([its fix](https://github.com/facebook/rocksdb/pull/12558)), and trimming the log writes those.

A gateway polls each group every 50 ms, and each poll cost a round of messages to every replica. Now one in four does. The
rest are safe, since a deposed leader holds only committed verdicts and its ages keep growing. That leans on its monotonic
clock running, as all ages do. The one thing that needs a confirmed leader is calling a retired chain's list whole. A poll
lists only the chains that have changed.

What remains is the head. Each append rewrites it, about 700 bytes with its tail, and a slow chain's open incident too. With
40,000 chains a ledger node wrote 75 MB/s for 39,000 verdicts a second. Write buffers of 128 MiB and not 32 took a replica in
`bench reads` from 9.7 to 6.8 MB/s, for about 100 MB more memory; the other figures here are from before that. Most appends now
write a small row instead: see [quiet-servers](quiet-servers.md#appends-heads-and-polls).

## Incidents

A feed across 10,000 chains cannot have a cursor for each. Each group numbers its incidents, and the cursor has a
number for each group. Merging consecutive blocks while reading would give a different range at every page
boundary, so the state machine keeps open incidents in the head, and moves an incident's row to the end of the feed
when it grows.

A cursor of one number a group could pass the incidents of a chain that the gateway had not yet heard of. A number for
each new chain in the cursor would grow with a bulk apply. Instead the gateway says up to which id it knows every chain,
and the group stops before the first incident of any later one. The ledger knows no tenants, so any tenant's new chain
holds the feed, but only on a gateway that lags by more than a first verdict takes. Writing the test showed two more
skips: a chain that is known but whose group is not, and a change of settings in a later page of the directory.

## Fair and bounded writes

With one queue a group, a tenant's single verdict waited for 38 of another's 40 batches of 400 KB (simulated). Tenants
now fill each command in turn. Turns alone would leave the flood holding all four commands in flight, so a tenant may
also have only 1 MiB unacknowledged. The test allows 8 of the 40 to pass it.

Batches were bounded by count, and 500 verdicts with the most findings made one of 22 MB, which the ledger would have
refused at every replay. A batch cannot be cut afterwards, because the mark that goes with it is known only where the
judge stopped. So the judge and the outbox both count an upper bound on bytes.

## Retention

Comparing verdict times with the leader's wall clock lets one clock step erase everything. Ages are counted on a
clock made of logged monotonic ticks, which can only run slow. A test steps every replica's wall clock by a year.

## What the checks found

- Damaging pages at random showed that a place name which is not UTF-8 was stored in a protobuf `string` in the
  head. The head could then not be parsed, so every replica would have stopped at its next start. It is `bytes` now.
- The comparison of indexed reads with a plain search, on random histories with clock steps, tagger restarts and
  expiry, has found nothing so far.

## Each call at ten times the size

`lab/read_times.py` reads a tenant with 100 chains and 5,000 flows, and one with ten times both. Each figure is the
least of five, in ms, at a load average of 75 to 125, so differences under a factor of two are noise.

| Call | Small | Ten times |
|---|---|---|
| The last 20 verdicts; one connection | 5; 3 | 2; 3 |
| 1,000 or 10,000 verdicts | 24 | 78 |
| 1,000 or 10,000 flows, before and after | 17, 18 | **230, 58** |
| Chains | 7 | 52 |
| Incidents | 8 | 28 |
| `observe` | 62 | 38 |
| `observe --all --json` | 209 | 2,397 |

The worst gap was a page of flows, which held the gateway's thread while each flow was built as a JSON tree, printed,
parsed and merged. Flows are now written as text, as verdicts are.

The next was the text of a verdict: a JSON tree for each name, `sprintf` for each address, and a regular expression for each
time that was read. After those went, at a load of about 30:

| Call | Small | Ten times |
|---|---|---|
| The last 20 verdicts; one connection | 1.0; 1.0 | 0.8; 0.9 |
| 1,000 or 10,000 verdicts; as many flows | 2.0; 2.3 | 8.1; 10.2 |
| Chains; incidents | 2.5; 1.8 | 14.2; 6.5 |
| `observe`; `incidents` | 23; 23 | 19; 29 |
| `observe --all`; with `--json` | 125; 153 | 725; 1,056 |
| `flows` | 62 | 428 |

Nothing grows faster than its answer. `observe --all` is still the slowest, at 15 to 21 us a verdict against the gateway's
0.8. Its profile is the JSON library building and freeing a tree for each page.
