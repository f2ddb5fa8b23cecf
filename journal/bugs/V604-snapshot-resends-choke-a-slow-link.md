# V604: Over a link of 20 Mbit/s an emptied ledger node is sent its snapshots many times over, and had not caught up when any run ended

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Promise.** S11: a machine with an empty disk catches up. Meanwhile its groups are one short.

**Seen.** 26 MiB, or 11 s of that link, would do. After 50 s and 118 MiB it was not done. In a longer run, 36 MiB were not done after 133 s and 315 MiB, and progress kept slowing. A node that needed only the log caught up over the same link in 4 s.

**Cause** (read; the bytes fit). `SnapshotSender` in src/raft/snapshot.cc repeats its chunk of 1 MiB after 20 ticks, on a connection that loses nothing. That is up to 17 Mbit/s for each group, so a node with eight groups would need over 130. Heartbeats wait behind the copies, so the node also lost its leaders.

**Fix.** Repeat a chunk only after its connection was lost, or double the wait each time and keep it from chunk to chunk.

**Test.** None in this repository fails for it yet.
