# N2044: A tap that `node drain` has called safe to stop still takes a new inline chain, which `--wait` calls ready.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md: the drain exits 0 once the node is safe to stop, and `undrain` lets it take work again. After the drain, `chain apply --wait` through
that tagger exited 0 with no warning, as it would for an orchestrator. The tagger was stopped, and 0 of 301 packets arrived. It showed in 2 of 2 runs on 2904ccd1, and 1
of 1 on 27175e74. The control passed once on each.

**Cause.** `apply_specs` does not look at `draining`.

**Fix.** A drained tap is refused where it is new to a chain. It costs nothing.

**Test.** `InEffect.N2044_*`. The tester's script passed, with and without its trigger.
