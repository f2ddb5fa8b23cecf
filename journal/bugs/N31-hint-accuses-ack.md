# N31: one forgery made a slow firewall's honest ACKs read as injected

Status: fixed

**Found by.** A developer (a model), with the seeded test of permissions.

**How it showed.** Beside the true finding, an untouched connection had an `inject` that `normalize` would explain.

**Cause.** A witness of a function without permissions begins to keep copies at the first forgery. An ACK that was inside by then had none, and was
likened to a later one, which was ticked off in its place.

**Fix.** A packet that the witness saw enter as it is gets no hint.

**Test.** `AlteredOrBlocked.AForgeryMakesNoAcknowledgementThatWasInsideLookChanged`.

**Cost.** None.
