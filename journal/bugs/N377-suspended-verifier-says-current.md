# N377: a verifier that wakes from a suspend calls stale verdicts current

Status: fixed

**Found by.** A tester (a model). Release 9bb1a7a has it too.

**How it showed.** For up to 0.2 s after a sleep of 4 s, reads said `behind: false` while verdicts that were 4.5 s old had yet to come.

**Cause.** How far a chain is decided is a time on the verifier's monotonic clock, which had stood still. So it looked half a second old.

**Fix.** No time from before a clock stood still is vouched for. `OwnedChain` learns of that from its taps' links. `Reporter` learns of it when the leader's clock gains
on its own, which may be sooner. If the leader has changed during the sleep, only the links can tell, at their next answer. That case was not tried.

**Test.** `Sleeps.AVerifierThatWakesDoesNotCountFromWhatItHadDecided` and `FreshnessTest.WhatWasKnownBeforeTheVerifiersClockStoodStillDoesNotLookFresh`.
`tests/bugs/verdicts/suspended_verifier_says_current.py` showed it only by chance, so CI does not run it.

**Cost.** After a verifier or a tap wakes, its chains are behind, with an unknown age, until they are decided past that moment.
