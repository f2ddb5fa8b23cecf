# K16: Two live connections with one 32-bit tag share a flow, so one's packets are shown under the other's name

Status: fixed

Ended by [repeats-and-shared-tags.md](../repeats-and-shared-tags.md). Test: `Tags.K16_*`. What follows is from before that.

**Found by.** The project's own documents.

**How it showed.** Once in a live run (the project's figure). The test finds two such ports.

**Cause.** Taps and the verifier know a connection only by its tag. Findings still name the true connection.

**Fix.** Not tried. The exit deals packets by tag, so it needs a wider tag in every sighting, or a tagger that sends both connections to the
pool once it sees the clash.

**Test.** `Tags.Open_K16_TwoConnectionsWithOneTagHaveAFlowEach`.

**Cost.** None yet.
