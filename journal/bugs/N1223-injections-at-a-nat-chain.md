# N1223: on a chain with a NAT, an injection may be told as part of a `modify`, or lose its connection's name when the verifier restarts

Status: fixed
Class: WRONG

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** At 5,000 packets/s, two of 158 deeds were not told exactly, and the audit found no finding for one injection. With eight crashes of the verifier, up to three injections that are otherwise
named read `other connections`, and the blocks count 0.15% fewer changes and drops by policy.

**Cause and fix.** A replay was paired with a lost packet, names were looked up before a replay had read their runs, and a checkpoint early in a replay skipped runs. A lookalike's finding still has a name only if no other was in the NAT in its run. See [sweeping seeds](../sweeping-seeds.md).

**Test.** `Translating.TamperingIsFoundExactlyWithOrWithoutTheVerifiersCrashes`.
