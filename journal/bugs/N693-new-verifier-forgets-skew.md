# N693: a new verifier that has not heard the tagger makes durations forget its skew

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tagger whose clock was an hour slow was down, and the verifier restarted. `--since 10m` no longer found the tampering of 20 s ago, and `clock_skew_ms` was gone.
The answer did say BEHIND.

**Cause.** Such a verifier reports its own clock. The watch for steps allowed for that, and reads did not.

**Fix.** The rule is now in the one function that gives a reported clock, so reads fall back on the saved skew.

**Test.** `Claims.AVerifierThatHasNotHeardTheTaggerLeavesItsSkewAsItWas`.

**Cost.** None.
