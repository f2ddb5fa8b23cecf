# H414: A hold's release on several CPUs at once can still overflow the ring of a veth with GRO, so packets are lost and the function is accused (N2320).

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** About 33,500 of 360,000 packets were lost, and the function was accused.

**Cause.** A spell let go of up to 512 wire packets and one more frame at once. That fits a CPU's backlog, but a veth with GRO or XDP has a ring of 256, which the same CPU empties only afterwards.

**Fix.** A spell ends with the frame that brings it to 128 wire packets. A UDP train has at most 128, so the burst stays under 256 ([holding on evidence](../holding-on-evidence.md)).

**Cost.** A busy chain's spells are cut sooner, and carry fewer bits. That entry has the figures.

**Test.** `HarmTest.H414_*`.

**Ran.** The tester's script: all 360,000 arrived, of which 78,120 were held.

**Left.** Chains that share trains [hold up to 500 packets](../fitting-spells-to-queues.md) unless an end of such a veth is in the tagger's network namespace (`TrainTest.H414_*`). A part of it still stands, as [N2320](N2320-release-on-several-cpus-overflows-ring.md), and the same burst overflows a shaper's short queue in [N2323](N2323-release-overflows-short-shaper.md).

**Mended in part.** It was found as: "The burst at the end of a hold overflows the 256-packet ring of a veth with GRO, so up to a tenth of the packets are lost and the function is accused." That case passes. The entry stays open for what its title says.
