# H404: While merged TCP crosses a veth inside VXLAN, forged packets that get past the exit's filter are not noticed and the chain reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** Beside 4 Mbit/s of TCP in VXLAN, 100 forged packets passed the exit, and the chain read clean.

**Cause.** A frame that was merged in a tunnel or had a VLAN tag was counted as its segments, and the veth counted one. The difference was standing credit.

**Fix.** The program reads how the frame is merged, and counts it as one if a veth passes that kind whole. Links with some offloads off are [U6](U6-frames-get-past-kernel-tap.md).

**Cost.** Three reads of kernel memory for a merged frame at `tx`.

**Test.** `AuditTest.H404_*`. `HonestAuditTest` now sends such frames too.

**Ran.** The tester's script: that time reads `tap_blind`.
