# N2806: On a chain with a way back, allowing a routed function `reject` hides 3 s of injections on other links.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** chains.md says that allowing `reject` or `nat` leaves "No gap on any link", and `may_send` "No gap". No node failed. Of 30 packets that the last link injected, 16 got no finding (2 runs of 2). When the function was not routed, all did (1 run).
With a selector on the routed function, `nat` and `may_send` did the same (1 run each). The time reads `settings_changed`, also at the next function's witness. 27175e74 has it too (1 run).

**Cause.** Only read. Those permissions change `routed` or `routes_rejections` in `Steering`, so `routes_like` fails, and the change is taken for a new path.

**Test.** `tests/bugs/history/routed_functions_permission_hides_deeds.py`, which is expected to fail.

**What closed it.** N2100's fix took `routes_like` and those fields away, so no permission changes the steering. CI noticed, since the script stopped failing.
It then passed 3 of 3 runs, failed on 518afbab, and is now marked as fixed. The cases with a selector were not run again.
