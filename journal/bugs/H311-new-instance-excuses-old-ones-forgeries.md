# H311: Adding an idle instance to a firewall lets the old instance forge packets for over 6 s without a finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** `fw` may drop, and has blocked nothing. An idle instance is added. 13 or 14 of 31 packets that the first instance forges, those of the next 6 s or more, read `late_or_injected`.

**Cause.** The tester took the forgetting to be the whole hop's, but each instance has its own. It is H220. Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** A checkpoint grows by 3 bytes for each such name, up to 256 KiB. About 1 forgery in 20,000 is mistaken for one of them, and is doubted instead of told.

**Test.** `Excuses.H111_H115_H220_H311_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
