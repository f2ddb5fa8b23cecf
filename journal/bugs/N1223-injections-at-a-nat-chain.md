# N1223: on a chain with a NAT, an injection may be told as part of a `modify`, or lose its connection's name when the verifier restarts

Status: open
Class: WRONG

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** At 5,000 packets/s, two of 158 deeds were not told exactly, and the audit found no finding for one injection. With eight crashes of the verifier, up to three injections that are otherwise
named read `other connections`, and the blocks count 0.15% fewer changes and drops by policy.

**Cause.** The one miss that was traced was a replay, paired with a missing packet of the same connection and told as `modify or inject` under the name that the connection had before the NAT.
The lost names are not traced. Asking for every run that overlaps the packet's bounds lost more of them, since only eight are asked for.

**Fix.** None.

**Test.** `Translating.TamperingIsFoundExactlyWithOrWithoutTheVerifiersCrashes`, at the marked lines.
