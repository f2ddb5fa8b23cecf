# N263: without `--entry`, a forward clock step among the first packets, or just after a silence, read as injection

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** Every packet before the step was `inject`.

**Cause.** Only a run's last packet is a landmark then. Those before it were dated back by the stepped clock, to a time at which nothing was sent.

**Fix.** As many packets as the run has, up to its marker, are dated no earlier than the run.

**Test.** `Unalike.WithoutAnEntryTheClockStepsInARunAfterASilence`.

**Cost.** An injection just before such a run, in place of one of its packets, is of unknown contents, as other changes on the first link are.
