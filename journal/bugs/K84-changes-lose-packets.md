# K84: with inline taps, a change of `vni` or a move between attachments loses packets

Status: fixed

**Found by.** The project's own documents admitted it.

**How it showed.** `chain apply` under traffic. After a restore, a later chain also carried nothing.

**Cause.** A tap serves a chain under one VNI, so the taps must all switch at once.

**What was tried.** Three parts are mended. A next hop given by name is [N640](N640-next-hop-by-name-loses-packets.md).
After a restore, inline taps go on forwarding a chain that it lost, until its tenant has a chain
with that VNI again; no other tenant may take it meanwhile (`Recovery.TapsForwardALostChainUntilItsTenantHasItAgain`). And a
reordering no longer loops (N83), though a function is still skipped for a moment.

The rest needs a tap to serve both VNIs for a while. No tap rewrites a VNI, so that would have to last until the sender and every function had switched, which the cluster is not told.
It was not built.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `Commands.K84_NoChangeOfAnInlinePathIsMadeAndTheRefusalSaysHow`, and `tests/bugs/verdicts/successor_chain.py`, which changes the VNI and loses nothing.
