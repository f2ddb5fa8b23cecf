# K50: Copies of a packet that is late in a flood may get out of step unseen

Status: open

**Found by.** The project's own documents.

**How it showed.** Reasoned only. It has not been shown in a flood, and no attempt was made at flood rates.

**Cause.** In a dense run, only copies within that run are known to be repeated, so those that come once a run are not kept in step.

**Fix.** Outside floods, see [copies-in-step.md](../copies-in-step.md).

**Test.** None of its own. `Keepalives.Open_K18_K50_CopiesThatAreHeldAgainAndAgainAreNoDrops` shows late copies out of step at lower rates.

**Cost.** None yet.
