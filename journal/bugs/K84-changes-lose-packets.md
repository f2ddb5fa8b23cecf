# K84: with inline taps, a change of `vni`, a next hop given by name, or a move between attachments loses packets

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `chain apply` under traffic. After a restore, a later chain also carried nothing.

**Cause.** A tap serves a chain under one VNI, so the taps must all switch at once. A name is looked up only when a tap is given
it.

**Fix.** Two parts are mended. After a restore, inline taps go on forwarding a chain that it lost, until its tenant has a chain
with that VNI again; no other tenant may take it meanwhile (`Recovery.TapsForwardALostChainUntilItsTenantHasItAgain`). And a
reordering no longer loops (N83), though a function is still skipped for a moment.

The rest needs a tap to serve both VNIs for a while, and to confirm new settings only once it has looked their names up.

**Test.** `Rollout.Open_K84_AChangeOfVniLosesNoPacket`, expected to fail.

**Cost.** None.
