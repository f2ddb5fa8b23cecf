# Full disks, retention for each tenant, and history

## Room

With every disk full, group 0 stopped too, so the command that would make room could not be saved (G32).

| Option, weighed by a developer (a model) | |
|---|---|
| A ballast file, deleted at the first failure | The store has failed by then, and verdicts take the freed room at once. |
| A leader refuses verdicts when its own disk is short | One short disk would stop a group whose others have room, and a roomy leader would fill all its followers. |
| **Nodes report, and a leader refuses once most of its group, or of group 0 with a node of its own, are short** | Chosen. Ticks go on, so erasing does. |

RocksDB gives back erased rows only as later writes push compactions along, and a stopped group makes none. So a short node asks for a flush and a compaction every 10 s.
The forecast goes by each hour's most free room over the last day, since a compaction takes gigabytes for a moment. It is in memory, and needs up to two hours after a restart.

## Retention by tenant

Windows expire through one table in the order of their closing. A tenant who keeps all would leave its rows at the front, for every tick to pass over. A table for each chain would need
every stored row moved. So each distinct retention time has its own place in the one table, and any change of the settings starts all places anew. That passes over 64,000 rows a tick.

## History

Incidents carry [their own times](periods-by-order.md), so they need none of the verdicts' rows. Hours go by when the ledger saved a verdict, on its leader's wall clock. By the tagger's dates a wrong clock
could put a finding in a month that has been reported; the cost is that a backlog counts in the hour in which it ended. An hour takes about 70 bytes, or by arithmetic 27 GB for 40,000 chains and 13 months.
Verdicts that earlier releases saved are in no hour.

## Backups of what is new

A backup copied everything, one group after another. By an earlier study, not our run, a fleet's would take over a day once it held 13 days.

| Option, weighed by a developer (a model) | |
|---|---|
| Keep the Raft log, and back that up | It is five times the size of what is kept, by that study, and a missed backup would fill the disks. |
| Share RocksDB's files between backups | They mix all of a node's groups, differ between replicas, and are rewritten by compactions. |
| Compare hashes of runs of rows, as rsync does | It knows nothing of the tables, but leaders would still read everything each day. |
| Ask for the rows that arrived after a time | Every table needs its own rule, for erasing too, and a wrong base gives a wrong ledger. |
| **Name the last row of each list that the base has** | Chosen. |

Pages, zones, windows and times are lists that grow at one end and expire at the other. A leader that has the same last row skips to it, and says where the list now starts. One that has not sends the whole list.
So a base from before a restore or a rollback costs only bytes. The other tables are sent every time. The largest is the index of connections, at about 100 bytes for each,
which by arithmetic is 3% of what a two-minute call's verdicts take. Its keys are scattered, so leaving it out would mean building it again in the restore.
