# F114: a kernel tagger turned one tenant's payload into packets in another tenant's network

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** A guest sent merged TCP with an IP length of 0. In the tester's run, 200 of 2,000 frames put a packet into another VNI.

**Cause.** Two things met. The program took a frame for a train if the sender's inner length did not reach its end. And it *thinned* trains: it moved the
datagrams that need not wait up to the UDP header. So the guest's payload became a VXLAN header.

**Fix.** Thinning is deleted, and no program moves a byte of payload. A frame is a train only if the kernel says so (F71). The process cuts a held train only
where the hold device's own description puts its datagrams.

**Test.** `TunnelGatesTest.AGuestsPayloadNeverReachesAnotherNetwork` fails on `9bb1a7a`. The tester's script now sees 0 of 2,000 cross.

**Cost.** See K82.
