# F70: an outer IP length of 0 kills VXLAN datagrams, and they read clean

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`, for IPv4 and IPv6.

**How it showed.** The tunnel's end discarded every datagram of a flow, whose blocks were clean.

**Cause.** The parser takes a length of 0 for an offload's doing, which is right for capture files. The tap used it for every frame.

**Fix.** Only merged TCP may have that length, and only where the host's kernel takes it: `iph_totlen` does from Linux 6.3. For IPv6 we took 7.0 from memory, and did not find the source.
A single datagram with it is not logged, and so is the link's drop. This also answers the suspicion about honest guests that give a length of 0: their frames are cut as Linux cuts them.

**Test.** `FramesTest.ADatagramWithAnOuterLengthOfZeroIsNotLogged` and `AnIpLengthOfZeroIsCutOnlyWhereLinuxTakesIt`. `CuttingTest.AMergedFrameOfOver64KiB` sends such a frame through Linux.

**Cost.** On an older kernel, such a guest's frames give findings at the link that cuts them. On a newer one, the rule assumes that a guest behind the point takes what its host would.
