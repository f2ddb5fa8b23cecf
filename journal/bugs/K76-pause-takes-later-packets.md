# K76: a paused kernel tagger took, and lost, packets that came up to 0.1 s into the pause

Status: fixed

**Found by.** The project's own documents.

**How it showed.** `held_at_a_stop` in `faults --only tagger_pause`.

**Cause.** As for K75: only a lease ended new spells.

**Fix.** A stop, a freeze or a kill clears a flag in the gates' map as it reaches the process ([holding-without-harm.md](../holding-without-harm.md)). From then
on no packet is taken.

**Test.** `GatesTest.APauseTakesNoPacketThatComesAfterIt` fails on `9bb1a7a`. It replaces a test that a pause shorter than `max_delay` loses nothing, which
needs the opposite: that later packets are taken.

**Cost.** Even a short pause now loses what was held at that moment, if the chain's next packet comes before it ends. Promise 8 allows that, and not the other.
Paused 9,242 times for 2 to 5 ms, a tagger lost about 44 packets each time, of 35,000 a second.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.APauseLosesNothing` stands in the place of its library tests.
