# H203: Adding an instance erases drops that were made before it was listed.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** as H201.
- **Seen:** 10 drops a second before a third instance is listed are not told, and read `tap_blind` at that instance. With no standby, the last 0.2 s were lost.
- **Cause:** `Recovery::resume` calls `Gaps::add_first_start` for the joiner, a gap that begins long ago, although "Traffic through an instance that is not listed is tampering".
- **Fix:** a joiner's gap may excuse only packets that were sent after it was listed.

**Test.** `tests/finds/networks/added_instance_swallows_drops.py`, which is expected to fail.
