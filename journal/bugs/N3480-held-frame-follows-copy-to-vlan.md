# N3480: A live function's held frame is held to the VLAN of a copy that came 4 s later, so a move there reads clean and an honest release is unknown.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2895c75c.

**How it showed.** permissions.md: "A frame must leave a function with the VLAN tags that it entered with, or its block is `unchecked_change`."
A firewall that may drop held a keepalive of VLAN 30. The same packet came in VLAN 40 4.5 s later, and passed. The firewall then let the first out in VLAN 40 too. No block was unknown or tampered (5 runs of 5).
If the copy came after 3 s, it was `unchecked_change` (4 runs). 73ce32a2 (2 runs) and 518afbab (1 run) have it too, also after 3 s. It is left of [N3046](N3046-copies-move-to-blocked-copys-vlan.md).

If the firewall honestly lets the first out in VLAN 30, one block is `unchecked_change` (2 runs of 2). That needless doubt is a regression: 73ce32a2 (2 runs) and 518afbab (1 run) have none.
From reading, it came with [N3440](N3440-held-frame-moves-vlan-after-retry.md)'s fix, which mended a false `clean`.

**Cause,** from reading. `VlanWatch::enter` forgets the VLAN of a copy that it gives up. `admit` then holds a further exit to the entries that are left, though none of their copies is inside.

**Fix.** A copy that seems blocked keeps its VLAN for 34 s, as long as the function may hold it, and only ranks below newer copies. That deletes the flag for copies that were given up, and ends the needless doubt too.

**Test.** `Unchecked.N3480_AHeldCopy*` has both cases, and `tests/bugs/verdicts/held_frame_follows_copy_to_vlan.py` the first. A study (a model) saw both fail without the fix; that is not our own run.
