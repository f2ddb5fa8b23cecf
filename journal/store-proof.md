# How a store proves that it is whole

The restart rule allows for a disk that is old or empty. It does not allow for one with a hole: a later write kept, and an earlier one
lost. Raft trims its log, so it never sees that the state lacks something. RocksDB 7.8.3 makes such holes from ordinary damage
([F2](bugs/F2-store-with-a-hole.md), [F107](bugs/F107-power-cut-at-log-switch.md)).

The rule is now: **a store opens with some first part of its writes.** Four checks hold it, each for what the others cannot see.

| Check | Finds | Then |
|---|---|---|
| Sequence numbers follow on during replay | A gap inside or between write-ahead logs | Keeps what came before; the store is merely old |
| The tally's count equals its last serial | A forgotten table, or a gap between tables and logs | Sets the store aside |
| Tables' checksums, at the start and always | Damaged blocks | The same |
| Blocks asked for equal blocks got, across a scan | A read error that the iterator dropped | The same |

The tally is one row, to which every write adds a merge operand: (1, its serial). Merging adds the first numbers and keeps the later
second. Each table and log so carries its own share of the count, and the check at the start is one read, whatever the store's size.
A compaction's output files need no share: if the manifest loses the record that made them, their inputs are missing, and RocksDB says so.

## Options

| Option | Why not |
|---|---|
| `kAbsoluteConsistency` | Every power cut leaves a torn tail, on all replicas at once. It also does nothing for the manifest. |
| `track_and_verify_wals_in_manifest` | It trusts the manifest, and knows only the synced size of a closed log. |
| A counter that each write overwrites | The newest write has the right number whatever was lost before it. |
| Comparing the first replayed sequence number with the tables' greatest | The bottom level zeroes sequence numbers. |
| A checksum of all rows, kept up by each write | Needs a read before each overwrite or erasure, and a scan of everything at each start. |
| Comparing a hash of the state between replicas | Also finds bugs in applying, but it is a scan of everything, and comes after the replica has voted. |

None of these was built.

## Setting aside is dangerous too

A cause that all replicas share would empty them all, so only what must be one copy's own damage condemns a store. That is why a gap at
a log switch is cut off and not condemned, why a read that meets a missing page only fails, and why the fuzz target loads the store
again after every command.
