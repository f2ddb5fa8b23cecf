# H619: One dead tap keeps a healthy server's given-up interface from the next tenant, and the refusal names the healthy tap.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: a point is held "until its tap has heard so".
- **What happens:** 30 s after the healthy tap has heard, the point is still refused, with "It is free some seconds after tap 'exit' has heard so". The wait is for a dead witness elsewhere.
- **Cause:** `Controller::release` (src/control/controller.cc) frees all of a record's `given_up` or none.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** release each entry by itself.

**Test.** `tests/finds/operators/dead_tap_holds_another_servers_point.py`, which is expected to fail.
