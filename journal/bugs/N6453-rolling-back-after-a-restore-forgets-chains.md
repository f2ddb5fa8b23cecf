# N6453: Rolling back after a restore makes a tap forget its chains

Status: fixed
Class: HARM

**Found by.** A tester (a model), following the runbook's way back after `upgrade finish`.

**Cause.** A restore of the earlier backup returns the cluster to the earlier edition. But a tap goes on running each chain that was added since, and that has the later one. `upgrade check` looked only at the cache's own edition, and passed. The old program then found the whole cache unreadable.
The later inline chain stopped forwarding for good, 2,096 packets of another read `tap_blind`, and `status` went from naming the lost chain to `healthy`.

**Rule.** `upgrade check`, and so a reload, refuses while a tap has a chain of a later edition, and names it. The runbook now restores with the new release, and rolls back afterward.

**Left.** An operator who restores with the old release at once still has taps that forget. Their logs say so.

**Test.** `tests/bugs/kernel/roll_back_by_restore.py`, which failed without the fix.
