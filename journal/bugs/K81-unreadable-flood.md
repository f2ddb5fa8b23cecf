# K81: a flood that an inline tap cannot even read costs other tenants packets

Status: open

**Found by.** The project's own documents.

**How it showed.** 12% at 5.8 million packets/s, in the project's earlier figures.

**Cause.** All chains share one socket, and the kernel drops alike from all once it is full.

**Fix.** None, and none was tried. Steering each tenant to a socket of its own would help, but the kernel can steer only by a train's first datagram, and taps
send trains of mixed chains. Taps in the kernel lose no packet in a flood.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 4 lets the tap lose packets if it says so. But promise 9 has no limit on the
flood, and a neighbour's block that lacks packets must wait for them, and is then unverifiable. So the requirements do not allow it.

**Test.** `FloodGuardTest.Open_K81_AFloodTooFastToReadCostsOnlyItsOwnChainPackets`, on a model of the socket.

**Cost.** None.
