# G7: a tcx program, or a point on a Geneve port, hides a chain from its taps, and all is healthy

Status: fixed

**Found by.** A tester (a model), on the real programs.

**Cause.** A tcx program that accepts a frame ends the hook before any tc filter. A point reads only VXLAN.

**Fix.** [The audit](../auditing-points.md) makes that time `tap_blind`, and health fails.

**Test.** `AuditTest.AFrameThatATcxProgramAcceptsIsNoticed` and `AuditTest.APointOnGenevesPortIsNotWatched`.
