# N9300: Old lapses of two ports were merged into one that named only the first.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), by reading. It was not shown on the real programs.

**Cause.** A verifier keeps 512 lapses of a chain at one tap, and merges older ones. `LapseHistory::Placed::merge` kept the earlier one's addresses. A chain that read them late then had no excuse for the second guest's packets.

**Fix.** The merged lapse names both, as the tap's own does.

**Test.** `LapseHistory.N9300_*`.
