# N162: a packet that is led round a NAT while its witness misses others can be told as a drop and one or two injections

Status: fixed

**Found by.** A developer (a model), in the simulator, while fixing [K35](K35-excuses-without-a-bound.md). Before that fix the deed was not told at all.

**How it showed.** In 8 of 144 runs with dense misses and tampering. The findings name no connection, and the blocks that may hold the packet are not
clean.

**Cause.** The rerouted packet looks like one that the NAT left unchanged, and that its witness missed on both sides. It takes both excuses. The packets
that were really missed are then left over, and as their translation is in no log, nothing pairs their halves.

**First idea.** Such a packet should be the last to claim an excuse, but the verifier spends on it as soon as it is paired.

**Tried** by a developer (a model): a packet that seems to have passed a NAT unlogged takes no excuse for an extra packet. The test still failed. And where the witness had really missed an unchanged packet on both sides,
an injection on the next link went untold. Putting its claim off would not do, since a hop's missing packets are told in order and it comes first.
Not built: when a later packet goes without, tell that one finding as `reroute` and give back all that the first one spent.

**Fix.** [Deciding by counts](../deciding-by-counts.md) tells it once, and [naming-deeds.md](../naming-deeds.md) names it.

**Test.** `MissAtAWitness.N162_ARerouteRoundTheNatIsToldOnce`.
