# H905: After a firewall has blocked 400,000 packets of a flood, the packets that it replays get no finding, though no tap had trouble.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** A firewall blocks 40,000 packets/s for 10 s. From 3 s after that it sends 40 of the tenant's packets twice. None is a finding: they read `late_or_injected`.
No tap had trouble, and nothing was shed or moved. By the cap's arithmetic, a firewall that blocks over 10,000 packets/s has this excuse all the time.

**Cause.** Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** About 0.9 MB for each 300,000 names past the cap, and at most 58 MB a hop.

**Test.** `Excuses.H905_H1303_*`. The tester's flood overloaded our busy machine, before the fix too. With 13,000 packets a second for 30 s, its script told 20 of 40 replays before the fix and all 40 after it (one run each). Its control passed.
