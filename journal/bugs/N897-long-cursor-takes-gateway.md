# N897: one tenant's long cursors stall the gateway for all others

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A tenant opened 2,000 streams of incidents, each with a cursor that named 2,000 groups which do not exist. Another tenant's reads
took 24 to 42 s.

**Cause.** A cursor could have any number of unsealed parts, for any group. Each stream kept them, and formatted them for every status.

**Fix.** The parts are counted before they are unpacked: at most two for each group of the cluster, and a chain. A group that does not exist is a 400.
The groups are fixed at `init`, so every cursor that any release gave still passes. With the tester's script, the slowest read now takes 0.01 s.

**Test.** `FeedCursors.*` in `tests/gateway/feed_cursor_test.cc`. The tester's script measures speed, and so is not in CI.

**Cost.** None. The bound grows with the cluster: with many hundreds of groups a cursor can still be long, and that was not tried.
