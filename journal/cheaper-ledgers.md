# Cheaper ledgers and gateways

**The problem.** Twenty typical servers may cost one core in all, and their five ledger nodes and gateway took 0.47. All figures here are single runs on a shared machine, at loads of 60 to 110, where a wake-up cost 130 to 300 us.

**Where it went.** The profile was flat: 45% in the kernel, 18% under syncs, 13% under RocksDB's writes, and no function of ours over 1%. The cost followed batches and wake-ups, and not verdicts.
By arithmetic, the floor for five replicas that beat every 75 ms and sync every 150 is about 0.06 cores.

| Step | Commit | Gain |
|---|---|---|
| One verdict group for a small fleet, not one for each ledger node | f9ed69ec | With the next: 0.56 to 0.22 cores in `bench crowd --servers 20 --chains 134 --faults none`. They were not measured apart. |
| Timely commands wait for every second beat, and go in place of its heartbeat | bd829b17 | That raised the verdicts' p99 delay from 569 to 659 ms. |
| A quiet gateway polls and serves its streams in one wake-up | fc85cd0f | Its wake-ups fell from 2,600 to 985 in a run, and its time from 355 to 190 ms. |
| Few heartbeats are relayed at every second beat | 2221218b | Lost in the noise |
| One RocksDB write for each sync | aed4b28e, **undone** | At most a twentieth, by the profile. The tests of a damaged log need one record for each write. |

**What it costs.** Groups are never split, so a small cluster now fills at about 2,200 servers unless `groups` is set. To put five groups' leaders on one node would have kept that room, but a gateway would still poll five.

**Wrong guesses.** A chain that is nearly late is not made to wait, and on a starved machine all are, so there the first two steps gave only 0.47 to 0.37. The quiet gateway at first told of a stopped chain up to 50 ms late, which a test caught.

**All steps together, on a quiet machine.** In three alternating runs of `bench crowd --servers 20 --chains 134`, from 895cb2dc to 200b3f53, ledgers and gateways went from 0.43 cores (0.41 to 0.44) to 0.17 (0.16 to 0.19).
The price is a verdict's delay, whose p99 rose from 565 to 700 ms.

## The other interfaces

CPU seconds, in single runs on that machine.

| | Small | Large | |
|---|---|---|---|
| `tag` | 0.03, on six public captures of 0.5 to 4 MB | 1.2 to 1.5, on a million made-up frames | |
| `verify --entry` | 0.03 to 0.07 | 5.3 to 8.7 | The worst. Release 0.4.0 took 8.1. |
| `observe --all`, with `--json` | | 7.4 and 9.9, for 580,000 verdicts | The gateway and the ledger took 0.8. |
| `export`, `check-export` | | 4.8, 4.5 | Mostly in parsing JSON |
| A search by port or verdict | | 0.07 at the ledger and gateway | |

Over a quarter of `verify` went to ten cache misses a packet, in one table of counts. With a connection's counts side by side (8f47a0f6), 8.7 s became 5.5. A faster JSON parser is next.
