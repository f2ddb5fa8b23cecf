# F58: A function that may drop can inject with no finding for a kernel chain's first 33 s.

Status: open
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

**Why it may be a limit.** A function may hold a packet for 30 s, and nobody logged what entered before the chain began. So an honest history has the same logs. Each such packet is now shown as `late_or_injected`, and its block is not clean (H109). Harm to a packet that it holds is told (H803). No second model has checked this.

**Test of what is open.** `Firewall.Open_F58_*`.
