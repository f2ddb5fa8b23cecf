# H111: Draining a verifier 40 s after a kernel chain began lets a firewall that blocks nothing alter packets with no finding, past the 33 s that the manual allows.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** Taps in the kernel, 500 packets a second, none blocked. The verifier is drained about 40 s after the chain began. Ten packets altered at about 45 to 54 s get no finding. Their blocks are unknown.

**Cause.** Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused. A young kernel chain recalls all that passed in its first 33 s, which is more than a checkpoint holds.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** A checkpoint grows by 3 bytes for each such name, up to 256 KiB. About 1 forgery in 20,000 is mistaken for one of them, and is doubted instead of told.

**Test.** `Excuses.H111_H115_H220_H311_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
