# G8: packets injected with `bpf_redirect_peer` read clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**Cause.** It puts a frame straight into a veth's peer, past the `tx` hook.

**Fix.** [The audit](../auditing-points.md) makes that time `tap_blind`, and health fails.

**Test.** `AuditTest.AFrameThatIsPutStraightIntoThePeerIsNoticed`.
