# H115: After the ledger pauses for 4 s, what a busy firewall alters gets no finding, though no tap had trouble and the chain did not move.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** The firewall blocks 300 packets a second, and the cluster has one verifier. The ledger is paused for 4 s. Ten altered packets, the first in the pause and nine after it, get no finding. Their blocks are unknown.

**Cause.** Names for which there was no room were replaced by a time, 30 s after the last, in which any extra packet of that function was excused. A finding past the lease made the verifier start again from its checkpoint.

**Fix.** They go into a Bloom filter, and only a packet that is in it is excused. [No exit vanishes](../no-exit-vanishes.md) has the options, and U7 what filters cannot do.

**Cost.** A checkpoint grows by 3 bytes for each such name, up to 256 KiB. About 1 forgery in 20,000 is mistaken for one of them, and is doubted instead of told.

**Test.** `Excuses.H111_H115_H220_H311_*` and `Excuses.H115_U7_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
