# H901: More junk from a link than a verifier has time or memory for makes it skip, so that drops meanwhile get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** Promise 4: "flooding a tap ... hides nothing". The manual admits this only of "A tenant's own flood".

**What happens.** A link, which is trusted with nothing, injects 100,000 packets of 64 bytes a second into a chain that carries 1,000. No tap logs that it is overloaded.
The verifier orders all taps to shed the chain, and none of 18 drops on another link is told. Under a fifth of the junk is. In one run of `checker/storm.py`, 50,000 a second hid 21 of 25 drops.

**Cause.** Each extra packet is a node in several ordered sets of `decide::Matching`, which a profile showed to take most of the time. The verifier falls behind at a rate far below its capacity, and `VerifierService::shed_overload` sheds the chain.

**Runs.** 2 of 2. The control passed. **A regression:** in one run 207f277 told all 18 drops, and all the junk.

**Fix.** Past 8,192 named packets, the core [only counts junk](../who-pays-for-a-flood.md), also if a later link drops it. A verifier takes only what the taggers sent for a chain's packets.

**Test.** `Junk.H901_*`. The tester's script then told all 18 drops and all 999,005 injected packets. Just before the fix it told no drop and 131,283.
The new tests were not run without the fix.

**Cost.** Most of a flood's packets have no connection in their finding. Junk still costs about 6 us a packet on a loaded machine, and more than a server can watch still costs that chain its coverage ([K56](K56-overload-collapses.md)).

**Left.** It was found as: "A link that injects 51 Mbit/s of junk gets a quiet chain shed, and packets that are dropped meanwhile get no finding (U5)." That case passes. N2761, N2762 and N2921 are mended too.
But each packet of junk is still fetched and held for a moment, so enough of it makes the chain skip. That time reads `tap_blind`. A fix must tell junk from the counts of runs, and fetch only the tenant's packets. That was not tried.
`Junk.H901_*` shows it.

**The last fix.** A chain that outgrows its verifier is [counted](../coarse-counting.md) from its last checkpoint, and each hop stands alone. `Junk.H901_HidesNoDropThoughItOutgrowsTheVerifier` has drops on all three other links, one of which carries the junk.
Its first form, with one drop, failed before. What a count could not prove at first is [N4150](N4150-count-misses-some-drops.md).
