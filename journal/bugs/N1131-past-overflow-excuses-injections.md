# N1131: after a tap's overflow, injections can go without a finding for 25 s

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A kernel witness was paused for 7 s at 3,000 packets/s, on a link that sometimes dropped. In three runs, 25 later injections read `late_or_injected`, though every tap was healthy. No block was wrongly clean.
Killing the verifiers alone hid none. The pause alone did in one of two runs. `f3d8b7f` does the same.

**Cause.** From reading: one real drop in the lapse makes `count_as_told` stop excusing the thousands that the tap only missed. They fill the checkpoint, and each drop that it then forgets excuses one injection for the next owner.

**At first.** No fix was tried. It was found too late for a change to be tested.

**Now.** [Deciding by counts](../deciding-by-counts.md) excuses no extra packet for a missing one that it has forgotten. If there were real drops among those, the injection is shown as a sequel, since it may be one of them.

**Test.** `Shedding.N1131_LaterInjectionsAreToldByTheNextVerifiers`, and `N1131_ForgeriesFollowALongOverflow` in `decide_tests`.
