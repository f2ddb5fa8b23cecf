# G33: removed chains are never freed

Status: fixed

Class: LATE

**Found by.** A tester (a model), on the real programs.

**How it showed.** After 8,000 chains were added and removed, and retention had erased their verdicts, every gateway still held their records, also after a restart.

**Cause.** Group 0 keeps a retired chain's record so that its verdicts stay readable, and never hears when they are gone.

**Fix.** A verdict group reports each retired chain of which retention has left nothing, and group 0 cuts the record down to its id. Gateways and ledger nodes drop it, and the group then drops its head.
The group's own clock decides, so a wrong wall clock frees nothing early. Reads of incidents that reach back to a freed chain still say `expired`.
Whose each VNI was is [kept apart from the record](../fixed-paths.md) already.

**Test.** `Freeing.Fixed_G33_AChainGoesOnceRetentionHasErasedAllOfItButItsVniIsRemembered`, and `Follow.AFreedChainEndsItsStreamsAndItsIncidentsReadAsExpired`.
