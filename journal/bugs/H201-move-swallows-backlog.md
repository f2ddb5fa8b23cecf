# H201: Moving a guest while a paused witness keeps the chain behind erases the drops, modifications and bypasses of the whole backlog, on every hop.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, "These changes leave no gap"; operations.md, "what came before the change is judged first".
- **Seen:** the IPS's witness is paused for 9 s, and the firewall is moved as the manual says. None of 5 drops, 5 modifications and 5 bypasses, made 4 s earlier on other hops, is told. Two additions in quick succession, with no fault, also lost about a second's drops on every hop (one run).
- **Cause:** `OwnedChain::set_settings` (verify/owned_chain.cc) takes a change of instances at once, without reading the old logs to their end. If the checkpoint is then two changes old, `Recovery::note_leavers` (recover/recovery_instances.cc) adds a blind unknown instance at every point, from long ago until now.
- **Fix:** keep the stage and time of each join and leave in the settings, and blind only that stage for that time. Better, read a leaver's log to its end.

**Test.** `tests/finds/networks/move_swallows_backlog.py`, which is expected to fail.
