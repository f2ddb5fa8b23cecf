# K28: a bridge that floods a chain's first packets raised a critical incident

Status: fixed
Class: WRONG

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** With one bridge for all links, and no entry for the function's address, the first packets also reach the exit directly.

**Why it was closed before.** Four models agreed that it was no bug. The copy really reaches the exit without its function, a receiver that listens to all gets it, and a bridge that floods by habit leaves the same logs as one that floods by malice.
That is why it is still told. But the brief now says that an honest switch may raise no critical incident.

**Cause.** No log said that the copy was addressed to another than whoever is behind that point.

**Fix.** The exit marks a frame that is addressed to another stage. Where its points have no `mac`, it marks one that another of its points has had within 10 ms, once for each point. Such a copy is an `inject` with the label `switched`,
unless a link above has lost the packet itself; see [the marks](../marking-frames.md). A copy that reaches another instance of the exit has that label on a switched link, as in a migration.

**Cost.** A link that leaks packets under an address which the receiver does not take is minor. It could always do so untold, with an address that nobody has. An exit with several points and no `mac` looks each packet up in a table of 1.5 kB. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

Wiring that differs from the settings is still tampering: those packets did not pass the functions that the tenant was told they would. A reviewer (a model) removed and unwired a function in twelve runs with paused or cut-off nodes, and none read `reroute`.

**Test.** `Marks.K28_*`. `tests/bugs/kernel/flooding_bridge_reads_as_tampering.py` wants each flooded copy told with its label, and nothing else. `removed_function_reads_as_reroute.py` has the server that is cut off.
