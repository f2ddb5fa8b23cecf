# V404: Each start on a reused tap device excuses the chain's deeds, though no frame passed unseen.

Status: fixed
Class: CLEAN

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.
4 of 80 deeds against another guest were told.

**Cause.** `Watcher::tell_births`, and the audit of a young hook, took all that an interface had ever counted for frames that passed unseen.

**Rule.** They count from the last moment at which the interface could not yet be the port's. If it was there as the row was put, the tap reads its counts then, which takes no lock. If a tap device gets the guest's address later,
Linux's news of that has the counts of that very moment, however late the tap reads it. The first also serves a second chain on a shared port.

We first meant to read the counts as the last row lets the device go, as the tester proposed. But a stranger with no row may use it in between.

**Test.** `PortsTest.V404_*`, and `tests/bugs/cloud/reused_tap_device_hides_deeds.py`, which now tells 80 of 80.
The script has no mark, since it was not run 20 times under load.
