# K24: where a watched host merges UDP datagrams that all have one IPv4 id, honest packets read `modify`

Status: open

**Found by.** The project's own manual.

**How it showed.** With `rx-udp-gro-forwarding`, 20 datagrams with id 0 are logged with rising ids.

**Cause.** Linux merges them and keeps no note of their ids, as it does for TCP. When it cuts the frame again, `inet_gso_segment` numbers them upwards. So a host that forwards them really changes the packets.

**Fix.** None. The same frame comes from a `UDP_SEGMENT` train with id 0, whose ids do rise, so neither its bytes nor [a cut copy](../asking-linux-how-it-cuts.md) can tell. Leaving small ids out of the digest would
let a link change the id of most DNS packets unseen. Linux merges UDP only when asked to, and the guide says to turn that off.

**Shown to have no fix at a tap** by a developer (a model), on Linux 7.3. Five datagrams with ids 0 0 0 0 0, and then five with 0 1 2 3 4, were sent to a veth with `rx-udp-gro-forwarding`. A packet socket there got
the same bytes and the same offload header both times. A bridge then sent both on, through a device without offloads, with ids 0 1 2 3 4. `rx-gro-list` changed neither result.
So the honest case cannot be told from a link that renumbers the ids, which must read `modify`. And the receiver behind that host really gets changed packets.

**Test.** `CuttingTest.Open_K24_UdpDatagramsWithOneIdThatAreMergedKeepIt`.

**Cost.** None.
