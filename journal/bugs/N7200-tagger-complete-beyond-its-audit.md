# N7200: A tagger in the kernel calls its log complete beyond its audit.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), while tracing four false `inject` findings of a first draft for [N5304](N5304-taps-stall-at-a-port-change.md).

**Cause.** A pull tells the tap how far its points are audited. A witness and an exit stop there. The tagger's logic ignored that time, since an inline tagger dates packets as it reads them.
So frames that got past its program could be told as `inject` before the audit had told their lapse. The audit takes 0.5 s, or seconds while something holds Linux's lock on all interfaces.

**Rule.** A tagger that watches any chain is complete only as far as that time.

**Test.** `WatchedPumpTest.N7200_*`.
