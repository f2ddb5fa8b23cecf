# H406: With ping as the trial traffic, chain check calls a rightly wired two-armed function swapped, and offers lines that break it.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** Under ping, the check exited 1 and offered `enters` and `leaves` turned round.

**Cause.** A sample is named by its payload, so a request and its echo have one name. Repeats were weeded out only within one point.

**Fix.** A name that occurs twice on one side of a stage names no packet.

**Cost.** With only ping as its traffic, a check cannot see a real swap of a function that carries both directions.

**Test.** `DiagnosisTest.H406_*`.

**Ran.** The tester's script passes.
