# H414: The end of a hold overflowed the 256-packet ring of a veth with GRO, so up to a tenth of the packets were lost and the function was accused.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** About 33,500 of 360,000 packets were lost, and the function was accused.

**Cause.** A spell let go of up to 512 wire packets and one more frame at once. That fits a CPU's backlog, but a veth with GRO or XDP has a ring of 256, which the same CPU empties only afterwards.

**Fix.** Where an end of such a veth is in the tagger's network namespace, a spell ends with the frame that brings it to 128 wire packets. A UDP train has at most 128, so the burst stays under 256 ([fitting spells to queues](../fitting-spells-to-queues.md)).
A sender on several CPUs still overflowed the ring, which is [N2320](N2320-release-on-several-cpus-overflows-ring.md), and is fixed too. A queue that the tagger cannot see is [N2323](N2323-release-overflows-short-shaper.md).

**Cost.** A busy chain's spells are cut sooner, and carry fewer bits. [Holding on evidence](../holding-on-evidence.md) has the figures.

**Tests.** `HarmTest.H414_*`, `TrainTest.H414_*` and `SlowCpuGatesTest.H414_*`.

**Ran.** The tester's script, after the first fix: all 360,000 arrived, of which 78,120 were held.
