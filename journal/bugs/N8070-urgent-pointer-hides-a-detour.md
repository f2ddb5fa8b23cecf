# N8070: A link that set TCP's idle urgent pointer could lead any packet round every function, or kill it, with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 0 of 20 detours were told, where 0.7.0 told all. It came with [the marks](../marking-frames.md), so no release had it.

**Cause.** `Answers::lose` paired a lost packet with an extra one by their digest without that field. It compared neither their hops, nor their envelopes, nor their checksums.

**Fix.** That excuse is gone, also for recorded routes. Comparing hops would have left the rest hidden, since an excuse is given no envelope.

**Cost.** [V915](V915-merged-urgent-pointer.md) and [V907](V907-recorded-route-on-a-link.md) are open again.

**Test.** `Marks.N8070_*`, in simulated time. `tests/bugs/core/urgent_pointer_hides_a_detour.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load.
