# P4: 64 changes erase a permission from the tenant's incidents, trail and report.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), in a pilot on the real programs.

**How it showed.** The provider let a firewall drop and send for two seconds, and then made 64 harmless changes. The tenant could no longer find that permission anywhere.

**Cause.** A chain's record kept its latest 64 changes, and nothing else kept any.

**Fix.** Changes [expire by age](../settings-history.md). One that alters a permission is also in the tenant's trail, and a report states the permissions at its start. What an earlier release has dropped stays lost, and reads say `expired`.

**Test.** `tests/bugs/clients/many_changes_hide_a_permission.py`, which fails on ee3e5331, and `ChangeArchive.*`.
