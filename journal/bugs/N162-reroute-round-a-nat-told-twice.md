# N162: a packet that is led round a NAT while its witness misses others can be told as a drop and one or two injections

Status: open

**Found by.** A developer (a model), in the simulator, while fixing [K35](K35-excuses-without-a-bound.md). Before that fix the deed was not told at all.

**How it showed.** In 8 of 144 runs with dense misses and tampering. The findings name no connection, and the blocks that may hold the packet are not
clean.

**Cause.** The rerouted packet looks like one that the NAT left unchanged, and that its witness missed on both sides. It takes both excuses. The packets
that were really missed are then left over, and as their translation is in no log, nothing pairs their halves.

**Fix.** None. Such a packet should be the last to claim an excuse, but the verifier spends on it as soon as it is paired.

**Test.** `MissAtAWitness.Open_N162_ARerouteRoundTheNatIsToldOnce`.

**Cost.** None yet.
