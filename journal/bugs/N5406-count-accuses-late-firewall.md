# N5406: As a count begins, a packet that a firewall had blocked and lets go reads `inject`.

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model), with random deeds, faults and new keys on the fix of [N4150](N4150-count-misses-some-drops.md). An honest firewall let some blocked packets go within 20 s. It was accused of one to three in 25 of 300 simulated runs.

**Cause.** A count tells the injections of the saved core's last 350 ms, and takes from that core what the function still holds. A packet that came out in that time was no longer listed, and had entered before the count's logs begin.

**Fix.** Such a function's extra packets are excused up to the core's present. None of 500 runs then had a false finding. An injection of its own in that moment joins [N5100](N5100-count-forgets-what-a-function-blocked.md).

**Test.** `CoarseFunctions.N5406_*`.
