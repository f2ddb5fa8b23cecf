# N1540: a crowd of 1,500 servers had not recovered 90 s after losing a tenth

Status: fixed
Class: LATE

**Found by.** A developer (a model), in `bench crowd --servers 1500 --chains 10000 --seconds 5 --faults tenth` on an overloaded machine. Another gave the class.

**How it showed.** Every chain was claimed, but readers never found them all current. The controller had also taken 65 chains from live verifiers while chains were being added.

**Cause of the first.** Our guess, a stuck chain, was wrong. The operator's stream of 666 chains sought each name under each of 1,500 tenants, and `elapsed_ms` began only after that.
A reader must add the time that it leaves out to every age, for as long as the stream lasts. We measured 181 ms. A stream gives one age for all its current chains, the oldest, and a slow chain's reaches about 1.9 s.
With dozens of those, one is nearly always within 181 ms of the limit. That last step is reasoned: we did not log the ages of a stuck run.

**Cause of the second.** Hundreds of verifiers got their first chains at once, and their handshakes with the verdict groups held up their heartbeats for up to 3 s.
The allowance for a crowd of suspects would have covered that, but the verdict leaders, which had yet to hear them at all, confirmed the silence. New chains also went to spares while their homes were slow.

**Fix.** `elapsed_ms` counts from the request's arrival, and names are indexed: the gap is now 5 ms. Each verifier that gets its first chain adds 10 ms, up to 10 s, to a time in which the controller treats the fleet as starting.
On three cores, adding the chains made 1,500 needless moves before and none after. The command now recovers in 3.0 s; it had failed in three runs of three.

**Tests.** `Follow.ElapsedTimeIncludesTheWaitForATurn` and `Silence.OfVerifiersThatAreConnectingForTheirFirstChainsCostsNoneUntilTheyHaveHadTime`.
