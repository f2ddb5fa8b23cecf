# Trying the deferred saves

A tester (a model) read and tried two changes that it had not written: verdict groups keep changes in memory for up to 5 s, and gateways dated polls by the leader's clock.
The first lost no verdict. The second was unsound, and is taken out.

| Bug | What | State |
|---|---|---|
| [N6600](bugs/N6600-step-rows-part-replicas.md) | Replicas with different step rows expired different verdicts | Fixed |
| [N6601](bugs/N6601-leaders-clock-dates-polls.md) | Errors of the leader's clock added up, and stale data read as current | Fixed |
| [N6602](bugs/N6602-woken-leader-says-current.md) | A deposed leader that had stood still gave ages that were too small | Fixed |
| [N6603](bugs/N6603-whole-ledger-stands-still.md) | So does a whole group that has stood still, for a verifier that is cut off | Fixed since |
| [N6604](bugs/N6604-keepalive-uncounted-after-failover.md) | Two harmed keepalives were told only as sequels | Open, not traced |
| [N6605](bugs/N6605-idle-chain-behind-once.md) | One read called an idle chain behind | Fixed since |

The first four came from reading. No random run found any of them, since none stops a ledger's clock, slows only answers, or gives replicas different step rows.

## What was run

| Run | Faults | Result |
|---|---|---|
| `CrashingLedger`, new: 300 seeds before the fixes and 600 after; CI has 20 | 12 a seed, while a stream follows and retention changes. All replicas killed, without power or with full disks; a leader paused, cut off, or cut only from its peers; a snapshot, also into a power cut; backups. Logs are trimmed. | No verdict lost, no age too small, and all replicas' rows equal. Two seeds compared rows while a tick was being saved; they pass since the test waits for it. |
| `raft_tests`' storms, seeds 660,000 to 661,499 | Their own | Passed |
| `simulate --fresh`, 40 seeds before and 300 after | Their own, with 346 moves and 109 power cuts in the 300 | No failed seed |
| Real programs with six ledger nodes, injections, and a new key at each fault; before the fixes | `kill -9` of all ledgers within milliseconds of a shown verdict, then `restore --in-place` (4 times, twice with two stores erased). A backup just after a shown verdict, restored with every store erased (3). `kill -9` of all while one is drained (4). | Every verdict that a stream had shown read back the same |
| `tests/live_check`, 70 s twice, with tampering, changes of settings and a retention of 30 s | 31 in all: power cuts, old and empty disks, paused and stranded leaders, dead verifiers and gateways | Nothing lost or stale in about 40,000 verdicts. N6604 and N6605. |
| `faults --overlap`, 45 s | 55 | No violation. A first run of 60 s was ended by my own time limit before it gave a result. |
| `tests/released`, before and after | Each release's store opens, takes writes and restarts | Passed |

Planted faults show that `CrashingLedger` can fail. Trimming past the saved state, a backup that does not save first, and a snapshot that claims the applied index each failed it within 10 seeds.
It missed unsaved rows that outlive a snapshot, since its replicas take snapshots only on empty disks. `raft_tests` catches that.

## What was not tried

- A really full disk under RocksDB, or a power cut that tears a write. The first live run's power cuts found no unsynced bytes to drop.
- `kill -9` or `restore` within 5 s of the first writes to a released store, or with a retention time set.
- Full size: how long a start takes with 8 MiB to apply again for each group, and how large a restore's seed then is. The seed holds all unsaved commands of all groups, and every founder gets it.
- Group 0's slices, packed assignments and relayed loads. They were partly read, and ran only as part of the small clusters above.
- A stopped store vouches only for entries that a later entry calls committed. So `restore` would not notice a rival history that parts at the very last one. That takes more damaged disks than the rule allows.

## Dating a poll

The leader's clock was meant to keep a quiet chain current under a slow leader ([K93](bugs/K93-busy-ledger-costs-neighbours.md)). These are the statuses that said `behind` in 120 simulated seconds,
of 670 to 1,080, for a chain that is 1.5 s late. Each is one run.

| The leader stalls again and again for | Dated by when it was asked (kept) | By the leader's clock, for 2 s at most | By the leader's clock, with no limit |
|---|---|---|---|
| 80 to 140 ms, evenly or at random | 0 | 0 | 0 |
| 160 ms | 1 | 0 | 0 |
| 200 ms | 436 | 431 | 351 |
| Up to 160 ms, at random | 9 | 9 | 9 |
| Up to 200 ms, at random | 145 | 108 | 101 |
| Understates an age, when answers are slow and a clock is slewed by 1.5% | Never | By up to 30 ms | By 1.2 s |

I guessed that K93's test needed the dating, and planned the middle way. It does not: the early reports do the work.
