# G33: removed chains are never freed

Status: open

Class: LATE

**Found by.** A tester (a model), on the real programs.

**How it showed.** After 8,000 chains were added and removed, and retention had erased their verdicts, every gateway still held their records, also after a restart.

**Cause.** Group 0 keeps a retired chain's record so that its verdicts stay readable, and never hears when they are gone.

**Fix.** None yet. A verdict group would have to report which ended lists retention has wholly erased, with their incidents, and group 0 then drop those records and tell the gateways and ledger nodes.
Whose each VNI was is [kept apart from the record](../fixed-paths.md) already.

**Test.** `Agent.Open_G33_AChainIsFreedOnceRetentionHasErasedIt`, expected to fail.
