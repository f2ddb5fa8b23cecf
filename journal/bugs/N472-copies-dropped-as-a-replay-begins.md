# N472: as a replay begins, copies in a dense stream that was tampered with can be told as dropped at another hop

Status: open

**Found by.** A developer (a model), in 1 of 1,500 simulated seeds after the fix of [N470](N470-sums-add-up-out-of-step.md).

**How it showed.** Seed 9100734 told of 9 drops at an IDS, in a stream of 306 copies that links above had dropped and modified. Without N470's full reading that seed passes.

**Cause.** Not fully traced. The nine were missing at the start of a replay, in no group, while many arrivals of their time were set aside as old.
So the last owner had probably given their arrivals to earlier copies.

**Fix.** None tried. N470's fix was kept, since it ends a false `clean` and about a quarter of the wrong stories.

**Test.** None yet. The seed depends on the whole cluster's timing, so any other change may move it.

**Cost.** None.
