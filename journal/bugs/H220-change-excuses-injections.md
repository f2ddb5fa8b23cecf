# H220: On a chain under a minute old, adding an instance lets the old firewall's injections go without a finding for 12 s.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** on a chain that is 43 s old, a firewall with `may_drop` forges packets, which are told. For 12 s after an instance is added they read `late_or_injected`. Taking one away did the same, and so did a plain `node drain` (one run each).

**Cause.** Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused. A young kernel chain recalls all that passed in its first 33 s, which is more than a checkpoint holds. A change of instances starts from the checkpoint.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** A checkpoint grows by 3 bytes for each such name, up to 256 KiB. About 1 forgery in 20,000 is mistaken for one of them, and is doubted instead of told.

**Test.** `Excuses.H111_H115_H220_H311_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
