# F58: a new key, or a new chain in the kernel, while a function paused gave false `inject`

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

**Open again.** A reviewer (a model) [found](../test-reviews.md) a case that is left. A function with `may_drop` that holds a packet from before its chain began for over 3 s, while it passes newer ones, is accused of injecting it. The cautious answer is 33 s of doubt. No test shows this yet.
