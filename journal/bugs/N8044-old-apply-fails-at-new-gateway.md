# N8044: A gateway refused every `chain apply` and `tenant add` of 0.7.0's command line

Status: fixed
Class: OTHER

**Found by.** An outside tester (a model), in a rolling upgrade. It came with V502's fix, and was never released.

**Cause.** That fix also refused an empty `if_version`. But 0.7.0's command line sends every field, and so an empty one with each call. No test runs two releases' programs together.

**Fix.** That part is undone.

**Test.** `Ports.N8044_*`.
