# N1561: a tap's blind time is summed up as "0 packets in 1 block unverifiable"

Status: fixed
Class: OTHER

**Found by.** A tester (a model), at a webhook, after a witness had been dead for 15 s and during an upgrade in which thousands of packets passed.

**Cause.** A record of no packets stands for a time in which nobody counted them, and the summary printed its count. It also said "1 packets", and called what a restore lost "the rest of a tagger's run".

**Fix.** Those records read "an unknown number of packets".

**Test.** `Causes.N1561_ABlindTimeIsNotSummedUpAsNoPackets`.
