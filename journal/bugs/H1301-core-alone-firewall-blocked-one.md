# H1301: On the core alone: a firewall that blocked one keepalive can replay one 177 s later, with no finding or doubt.

Status: fixed
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

**How it showed.** On the core alone, a firewall blocked one keepalive and replayed one 177 s later. There was no finding and no doubt.

**Cause.** Each later copy took the blocked one's place in the list, so the name never aged. That reading is right for accusing, since the function may have held each copy until the next came.

**Fix.** [No exit vanishes](../no-exit-vanishes.md): only a logged entry that has paid for no exit can pay for one. Any other is told, or is an excused stray that keeps its block from being clean. A debt ends 33 s after its own entry, so this replay reads `late_or_injected`. A stream in which no copy is ever past its limit has no debt: its counts balance, and it is vouched for, as a longer queue would be.

**Test.** `Excuses.H1301_*`.
