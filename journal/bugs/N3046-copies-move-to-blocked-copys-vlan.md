# N3046: A live function with no `retag` can move frames to any VLAN in which one copy of them entered, and they read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** permissions.md: "A frame must leave a function with the VLAN tags that it entered with". A firewall blocked one frame in VLAN 40. Over the next 9 s, 16 with the same IP packet entered in VLAN 30 and left in 40.
No block was unknown or tampered (2 runs of 2). Nor was one when pairs entered in both VLANs and both left in 40 (1 run). It is left of N2703, and 518afbab has it too (1 run).

**Cause.** `VlanWatch` keeps the places in which a digest entered, with no count for each. An exit uses none of them up, and a blocked copy keeps the list alive.

**Fix.** Each copy that enters in a VLAN lets one leave there. One that was blocked is given up when another comes 4 s later. A packet that had entered in 16 places could leave in any, and that rule is gone too.
Only a packet whose copies all entered in one place teaches a function's choice, since an exit may be put down to the wrong copy.

**Cost.** One allocation for each frame of a chain that has tags, which we did not time. With copies inside in over 128 places at once, the oldest are `unchecked_change`.

**Test.** `Unchecked.N3046_EachCopy*` fails without the fix. `N3046_CopiesThatChangePlaces*` guards the fix, and passed before too. The script that first showed the bug passed on the fixed programs, and is removed.

**Review of the tests,** by a second model. The new test has both cases of the deleted script, a blocked copy and a pair, and demands the doubt in each.
