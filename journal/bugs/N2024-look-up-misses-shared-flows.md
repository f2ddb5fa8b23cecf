# N2024: A connection that is in two VLANs is looked up as pooled, and most of its blocks, unknown ones too, are in no search for it

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: a look-up gives the connection's own flow's verdicts, or else the pool's. With the same addresses and ports in two VLANs, it said
`pooled`, and lacked the blocks of 4,904 to 5,366 of the 6,400 packets. So did a search by address. 3 of 3 runs; the control passed. In one more run, with
`flows = "connection"` and a witness's restart, both showed the two tampered blocks, whose findings name the connection, and neither showed the two of unknown
contents.

**Cause.** Only read. It is what [F64](F64-two-vlans-share-a-flow.md)'s fix left. A block that holds two connections with one tag names neither, and ends its
flow. Such a flow is not the pool, is not in the index of connections, and fails `matches_address`.

**Design, not tried.** A mixed verdict keeps no connection, so no read can tell whose it is. Let it keep its flow's connection, unshown, so that `FlowIndexer`
and `matches_address` find it. That serves two VLANs, whose addresses are the same. For two connections whose tags collide, the look-up also needs a filter for
mixed blocks in `VerdictFilter`, and a bit for them in `Zone`.

**What closed it.** A mixed verdict keeps its flow's connection, and no text shows it. So the indexes find it. It also counts among the pool's blocks, where the other connection of a colliding tag is looked up. Making every mixed block match every address would have mended stored verdicts too, but would fill each search on a chain with two VLANs. What 0.5.0 saved has lost its connection for good.

**Test.** `SharedFlows.N2024_*`. We saw it fail without the fix. The tester's script passes.
