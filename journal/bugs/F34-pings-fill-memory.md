# F34: an expelled server could exhaust a node's memory with pings

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `guards/expelled_server_fills_memory`: a ledger node and a tagger ended with `bad_alloc`.

**Cause.** The check of unread answers ran only for requests, and was for one connection. A server could as well have opened many,
or begun a 32 MiB message on each.

**Fix.** Each server, by its certificate, has a share of a node's connections and of the bytes that it makes the node hold: 192
MiB, or 4 MiB if it has no standing. The end that accepted a connection may send no ping or request. We kept the connection of an
expelled server open, since that is how its operator learns why it is refused.

**Test.** `Fixed_F34_expelled_server_fills_memory`, `NetRuntimeTest.AServerCannotHaveMoreHeldByOpeningMoreConnections` and
`AServerKeepsOnlyItsLatestConnections`. The nodes now grow by about 7 MiB.

**Cost.** None for honest nodes, which stay far below both limits.
