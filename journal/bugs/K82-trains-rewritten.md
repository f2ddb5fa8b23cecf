# K82: a kernel tagger rewrote a train that mixed chains, and left zeros behind its IP packet

Status: fixed

**Found by.** The project's own documents.

**How it showed.** Redirected past IP with tc, a thinned train reached the wire with its zeros. The parts that the process wrote back all began with the train's
first IP id.

**Cause.** No helper shortens a frame and keeps it a train, so the program left the trimming to IP.

**Fix.** The whole train goes to the process, at every kind of point. It writes back each run of neighbouring datagrams as a train of its own, with the IP id
that a card would have given it, and those that need not wait at once. On a wire the result is the same, byte for byte. A train with a datagram of no chain
waits for no spell. If it must wait to keep a chain's order, such datagrams keep theirs through a gate of their own.
[holding-without-harm.md](../holding-without-harm.md) says why mixed trains do not simply pass.

**Test.** `TunnelGatesTest.ThePartsOfATrainCanBeRedirectedPastIp`, `ThePartsOfATrainAreRoutedToAWireAsTheWholeWouldBe` and
`GatesTest.ATrainWithAStrangersDatagramWaitsOnlyToKeepTheOrder` fail on `9bb1a7a`.

**Cost.** At 60,000 packets/s in mixed trains, on four busy cores, the tagger's process went from 0.30 to 0.56 cores, and the median delay from 124 to 418 µs.
At 100,000, which overloads those cores, it went from 0.44 to 0.69, the delay's 99th percentile from 4.8 to 10.6 ms, and coverage from 96.9% to 94.6% (two runs
each). Other chains' datagrams in such a train pass through the process, so a kill can lose them. A kernel VXLAN device never mixes VNIs.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `TunnelGatesTest.ATrainCanBeRedirectedPastIp` stands in the place of its library tests.
