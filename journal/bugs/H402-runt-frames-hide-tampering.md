# H402: A function that sends four 16-byte frames a second can drop any number of packets with no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 4, the excuse is "a proven upper bound on the packets that it lost (no bound while it is dead)".
- **What happens:** A function with no permission sends 38 frames of 16 bytes that end inside a VLAN tag, and drops 400 packets. None was told in two runs, and 99 in the third. The blocks read `tap_blind`, not clean.
- **Cause:** The veth counts such a frame, and Linux discards it before tc. `Balance::add_exact` knows that the surplus is one or two frames, but returns only a time, and `Watcher::hear_audit` makes of it a lapse with no bound.
  The guide does say that this time is `tap_blind`. That conflicts with promise 4, and lets the suspect buy its own excuse.
- **Runs:** 3 of 3. **207f277:** no, it tells all 400.
- **Fix:** Where the counter is exact, bound the lapse by the surplus (in bytes too, since a frame may be merged).

**Test.** `tests/finds/plane/runt_frames_hide_tampering.py`, which is expected to fail.
