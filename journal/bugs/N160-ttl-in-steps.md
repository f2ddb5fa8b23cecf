# N160: two functions could take a TTL from 64 to 0 between them, and the block was clean

Status: fixed

**Found by.** A tester (a model), once. We reproduced it on the real programs.

**How it showed.** One function lowered the TTL to 8, and the next to 0.

**Cause.** Only one hop's step from above 8 to below 2 was a `modify`.

**Fix.** A packet that dies stays dead on the verifier's way up the chain. A function that had it with a TTL above 8, and lowered that by more than 7,
has modified it. Seven is what a function could always take off a dying packet, so eight routers are still not accused
([F63](F63-eight-routers.md)). If the packet comes so late that the function's run was matched first, its block is `no_evidence`.

We weighed refusing the steep step by itself, but any function may lower the TTL of a packet that lives. Refusing only a TTL of 0 would have left
64, 8, 1.

**Test.** `Envelopes.FunctionsCannotKillAPacketInSteps`, `AFunctionMayLowerTheTtlOfAPacketThatLives` against overreach, and
`tests/bugs/verdicts/functions_harm_unseen.py`. The histories in `tests/verify` called a killed packet dead and left its TTL at 64, which no tap
can log. It is now spoilt, as by a wrong checksum.

**Cost.** A witness's run is read in full if one of its packets dies further on, as a traceroute's probes do. Capture files keep the rule for one hop.
