# N8075: While a chain was counted, a link that set TCP's idle urgent pointer could rewrite any payload untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 40 rewrites gave 1 to 4 drops and no injection, where 0.7.0 told 40 drops. It came with [the marks](../marking-frames.md), so no release had it.

**Cause.** A count has no names of what is missing, so `Answers::lose_any` paired any such extra packet with any lost one, and took both off.

**Fix.** That excuse is gone; see [N8070](N8070-urgent-pointer-hides-a-detour.md).

**Cost.** [V915](V915-merged-urgent-pointer.md) and [V907](V907-recorded-route-on-a-link.md) are open again.

**Test.** `Marks.N8070_N8075_*/Count`, in simulated time. `tests/bugs/core/count_takes_a_rewrite_for_a_merge.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load.
