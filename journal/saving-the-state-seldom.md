# Saving a group's state seldom

**The problem.** At full size the ledgers took 35 cores and wrote 4.9 kB a verdict ([where-the-time-goes.md](where-the-time-goes.md)). A verdict is 14 bytes in its page.
The figures here are from `bench crowd --servers 2400 --chains 16000`, which saves 96,000 verdicts a second, on a shared machine.

## Where the bytes went

We parsed the last 29 MB of one node's write-ahead log. It had 62,710 writes.

| Rows | Count | Share of bytes |
|---|---|---|
| Raft's entries, one for each verifier's command of 2.4 appends | 31,086 | 23% |
| Steps | 61,820 | 15% |
| Heads | 12,468 | 25% |
| The group's header, the applied record and the store's tally | 125,958 | 12% |
| Checkpoints | 7,732 | 5% |
| **Pages,** with their zones and indexes | 14,600 | 16% |

So each append was logged twice, as an entry and as a step or a head. Half of the memtable was then flushed to a table, entries and all, since a log was trimmed only every 8 MB.
RocksDB's writes had 31% of the samples, and its flushes 6%. Debian builds it with assertions, so only the number of rows matters ([ledger-layout.md](ledger-layout.md)).

## Options

| Option | Verdict |
|---|---|
| A log of our own in place of RocksDB's | Not built. It would need its own [proof against holes](store-proof.md), and leaves every row. |
| Holding changes in memory, with the steps kept | Spares headers, but a chain's eight step rows would still be written at each save. |
| Many commands in one entry | Not built. It changes what salvage and restore read. Entries now share one write instead. |
| **Save every 5 s, and write each changed head once** | Chosen. The log is the only write-ahead log. Steps are only read, from released stores. |

A verdict is saved when a majority has its entry, as before. What we had to keep:

- A log is trimmed only up to the replica's saved state, and a snapshot is of that state. A backup saves first.
- `restore` compared stores by what they had applied, which would now be up to 5 s old. So each entry says how far the log was committed. That also lets a start apply the rest with no leader.
- A group saves at 16,000 rows or 8 MB of log, so that no save is a long turn. A node's groups take turns.

## Batches

After that step the profile followed batches: sends had 14%, the log's writes 6% and syncs 6%. Two things made needless ones.

- One urgent command made a node propose what all its groups had gathered. Now it hurries only its own.
- Every fourth poll of each gateway cost a round of messages to all replicas, only to find a leader that is cut off. The leader now knows that from its heartbeats.

A chain is also found by a hash and prefetched, and a patch copies its old bytes at once. Those were not measured apart.

## What each step gained

These are single runs on different cores, so only the bytes compare well.

| | Written, MB/s | For a verdict, on all replicas | RocksDB's writes, of the samples | Cores |
|---|---|---|---|---|
| Before, with no ports | 86 | 900 bytes | 31% | 4.5, on 16 shared, with 95.2% of verdicts within 2 s |
| Saving seldom, and 200 port changes a second | 31 | 320 | 10% | 5.6, on 12, with 100% |
| And fewer batches | 32 | 330 | 9% | 4.3, on 8, with 100% |

With 900 servers on four cores, in turn and once each, the three took 2.37, 2.06 and 2.06 cores, and wrote 14.5, 9.2 and 9.3 MB/s. No memtable was flushed in so short a run. So the first step spares about 13% of the CPU, and the second showed no gain there.

## What failed

**A leaner OpenSSL.** Handshakes lead the profile whenever a fleet starts or a zone fails. We guessed that OpenSSL 3.0's search of its decoders was most of one, and wrapped the default provider to show only the algorithms that nodes use.
In a loop of 1,000, each end took 471 to 522 us against 453 to 587. Curve arithmetic is most of it. It was a trial program, and never in the tree.

## What stands in the way

Twenty servers still cost about as much as before. That profile is flat: 41% is system calls, and applying is 9%. The busiest node answers about 10 calls a second for each server (4 writes, 3 reports, 3 syncs), each on a cold cache.
To send a report with a write would spare a fifth of its wake-ups, but the report would then miss that write, and more chains would need urgent ones. It was not tried.

In the crowd, applying is now 20%, mostly cache misses in the head's protobuf messages, and receiving and sending are 45%.
A disk also writes whole blocks and a journal record for each sync, which is most of a small cluster's bytes: its nodes wrote 0.26 MB/s, and the disk took 0.67.
