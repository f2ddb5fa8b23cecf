# N3283: A retry that a link alters is told in the block of an earlier copy, which the firewall had blocked.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in seed 82200026416 of [U13](U13-27-100-000-fresh-simulated.md)'s last sweep. It came with the fix of [N3062](N3062-retry-hides-early-copy-round-firewall.md), and was not shown on the real programs.

**Cause.** That fix gives the finding to a marked entry that seems to have left, if a later copy is still owed. It did so also when the owed copy was itself a suspect, and would have been named.

**Fix.** It does so only if the owed copy came too late to be one.

**Cost.** None. The sweep was not run again.

**Test.** `Simulations.N3283_*`. We saw its seed fail without the fix.

**Review of the tests,** by a second model. The test is new and demands that its seed break no promise, so none became less strict.
