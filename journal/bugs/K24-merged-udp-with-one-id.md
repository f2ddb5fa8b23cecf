# K24: where a watched host merges UDP datagrams that all have one IPv4 id, honest packets read `modify`

Status: fixed

**Found by.** The project's own manual.

**How it showed.** With `rx-udp-gro-forwarding`, 20 datagrams with id 0 are logged with rising ids.

**Cause.** Linux merges them and keeps no note of their ids, as it does for TCP. When it cuts the frame again, `inet_gso_segment` numbers them upwards. So a host that forwards them really changes the packets.

**Fix.** [An alias for each packet whose id Linux may have chosen](../ids-that-linux-chooses.md). A packet that did get a new id is of unknown contents.

**Why they cannot be clean,** as shown by a developer (a model), on Linux 7.3. Five datagrams with ids 0 0 0 0 0, and then five with 0 1 2 3 4, were sent to a veth with `rx-udp-gro-forwarding`. A packet socket there got
the same bytes and the same offload header both times. A bridge then sent both on, through a device without offloads, with ids 0 1 2 3 4. `rx-gro-list` changed neither result.
So the honest case cannot be told from a link that renumbers the ids. And the receiver behind that host really gets changed packets.

**Test.** `tests/bugs/kernel/merged_udp_is_renumbered.py`, whose `--rising` and `--alter` guard against caution and hiding; `CuttingTest.Fixed_K24_UdpDatagramsWithOneIdThatAreMergedHaveItInTheirAliases`.
