# N200: A replayed packet was told as a sure reroute if a copy of it had just been blocked

Status: fixed

**Found by.** A developer (a model), in the simulator.

**How it showed.** A firewall blocked one copy and passed the next, which a later link then replayed. The finding was
`reroute at firewall,ids`, with no other reading.

**Cause.** The two copies were never in the chain together, so they are no group, and the finding was taken to be sure.

**Fix.** If the extra packet closely follows a copy of itself across its hop, the finding lists `inject` there too.

**Test.** `Vouching.AReplayBesideABlockedCopyIsNoSureReroute`, which fails on the old code.

**Cost.** None.
