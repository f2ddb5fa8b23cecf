# F65: After a verifier's crash, whole blocks' findings are told again

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A link changed every packet in spells, and the verifiers were killed now and then.

**Cause.** The list of told findings was cut to its newest half when full, and that took those which the replay had yet to come to.

**Fix.** One that is awaited is never given up.

**Test.** `Streams.DenseTamperingIsToldOnceAcrossOwners`, which fails on the old code.

**Cost.** During a replay the list may be twice as long.
