# K24: where a watched host merges UDP datagrams that all have one IPv4 id, honest packets read `modify`

Status: open

**Found by.** The project's own manual.

**How it showed.** With `rx-udp-gro-forwarding`, 20 datagrams with id 0 are logged with rising ids.

**Cause.** Linux merges them and keeps no note of their ids, as it does for TCP. When it cuts the frame again, `inet_gso_segment` numbers them upwards. So a host that forwards them really changes the packets.

**Fix.** None. The same frame comes from a `UDP_SEGMENT` train with id 0, whose ids do rise, so neither its bytes nor [a cut copy](../asking-linux-how-it-cuts.md) can tell. Leaving small ids out of the digest would
let a link change the id of most DNS packets unseen. Linux merges UDP only when asked to, and the guide says to turn that off.

**Test.** `CuttingTest.Open_K24_UdpDatagramsWithOneIdThatAreMergedKeepIt`.

**Cost.** None.
