# V308: The frames that a deleted hold device had are told as the first link's `drop`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 4 datagrams were lost with their devices, and all read `drop at tagger>fw`.

**Cause.** A queue that was given up only distrusted its chain, and gave no lapse.

**Fix.** Each way of giving up a queue, in the programs and in the process, counts its packets as a `kSendFailed` lapse, as for [V303](V303-last-packets-die-in-the-hold.md).

**Test.** `HoldLossTest.V308_*`, which fail without it. `tests/bugs/plane/lost_hold_device_accuses_the_link.py` passed its one run; it has no mark, since the GoogleTest covers the fix.
