# N2049: Removing a healthy chain in the kernel tells its tenant that the tagger was blind for the next 10 s of packets.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs.

**How it showed.** chains.md: after `chain remove`, "taps in the kernel only stop watching it". tap-protocol.md says that the lapse "gives no record". About 2,550
packets, all sent 1 s or more after the command had succeeded, came as `tap_blind` strays with a `coverage_lost` incident. In one more run a function dropped 13 packets
before the removal and went on dropping, and the incident counted 67. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The control passed once on each.

**Cause.** The tagger stops logging at once, with a `kRemoved` lapse, while the later taps log until the chain has closed. The verifier takes their sightings
for packets that a blind tagger missed.

**Fix.** Once all taggers have said that the chain is removed, only their own packets are judged. What the other taps see later gets no finding and no stray. The last block, and what passed at that very moment, may read `settings_changed`.

**Test.** `AChange.N2001_N2049_*`. It failed without the fix. The tester's script passed on the real programs with the fix.
