# F58: A function that may drop can inject with no finding for a kernel chain's first 33 s.

Status: limit
Class: WRONG

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** The packets that the function held were told as injected, if the next function took 0.25 s.

**Cause.** A witness never marked its logs as following others, as a tagger and an exit do. So the verifier took the function to have been empty, and
gave old packets no time to leave once a new one had.

**Fix.** A witness marks its logs so if the chain had an earlier log, or if it watches from the kernel, where traffic may flow before the chain
exists.

**Test.** `NewKey.WhatAPausedFunctionHeldIsNotInjected`. Both of the tester's scripts pass, the first also in the kernel.

**Cost.** After any change of settings, what a function with `may_drop` adds in the first 3 s is of unknown contents, as it was after a restart.

**What was left.** A reviewer (a model) [found](../test-reviews.md) that a function with `may_drop` was still accused if it held a packet from before its chain for over 3 s.
It now gets [33 s of doubt](../a-chains-first-seconds.md). The test is `Firewall.F58_MayLetOutWhatIsOlderThanItsChainForAsLongAsItMayHoldAPacket`.

**Reopened.** This entry was "a new key, or a new chain in the kernel, while a function paused gave false `inject`", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A function that may drop can inject with no finding for a kernel chain's first 33 s. The price of its fix.

**Why it may be a limit.** A function may hold a packet for 30 s, and nobody logged what entered before the chain began. So an honest history has the same logs. Each such packet is now shown as `late_or_injected`, and its block is not clean (H109). Harm to a packet that it holds is told (H803).

**Second check,** by a model that did not write that. It holds. A function that took the packet just before the chain's first log, and let it go within the 33 s that the manual allows, leaves the same sightings at every point. Promise 4 forbids a finding on those logs.
Overtakers prove nothing either, since such a function may let a blocked packet go after any number of them. The answer is already "unknown", and only for extra packets.

**Test.** `Excuses.F58_*` has both sides of the 33 s.

**Status.** A second model changed it from `not a bug` to `limit`. An injection does go without a finding, so the title is true. The proof shows that no finding is possible, and the answer is already "unknown".
