# K21: A verifier that takes over soon after a skip calls a held packet a sure injection

Status: fixed

**Found by.** The project's own documents.

**How it showed.** By reading; the test now shows it.

**Cause.** The checkpoint kept a tap's blindness for 30 s only if the tap had restarted, and did not say that part of a log was never read.

**Fix.** It has a flag for that.

**Test.** `HeldAcrossASkip.IsNoSureInjection`.

**Cost.** Checkpoint format 4.
