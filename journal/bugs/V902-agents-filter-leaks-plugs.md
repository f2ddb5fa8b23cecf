# V902: Another's filter on the `cwhout` devices sends the tagger's plugs to the tenant.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** Thousands of short frames with bytes of its packets reached the client, its packets were reordered, and the last link got a critical `inject`.

**Cause.** Only the outlet's program destroyed a barrier. Without it, the ifb device gave the barrier to the interface of the frame that it had been cut from. The tagger checked that its filters exist, and not that they run.

**Fix.** A barrier goes into its queue by a mirred action of the hub's, so the outlet gives a stray one back to the hub. That stops the holds at once. Probes prove each parking queue before use, after any news, and every 0.1 s while frames are held. [Proving the devices](../proving-the-devices.md) has the options.

**Cost.** Frames that are parked just as such a filter comes can still be reordered, as when the device is deleted. That is counted.

**Test.** `OutletFilterTest.V902_*`, which fail without it. The tester's script passed its one run, with all 10,000 in order; it is not in the tree.
