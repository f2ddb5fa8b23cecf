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
