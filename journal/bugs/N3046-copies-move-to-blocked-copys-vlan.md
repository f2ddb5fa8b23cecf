# N3046: A live function with no `retag` can move frames to any VLAN in which one copy of them entered, and they read clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** permissions.md: "A frame must leave a function with the VLAN tags that it entered with". A firewall blocked one frame in VLAN 40. Over the next 9 s, 16 with the same IP packet entered in VLAN 30 and left in 40.
No block was unknown or tampered (2 runs of 2). Nor was one when pairs entered in both VLANs and both left in 40 (1 run). It is left of N2703, and 518afbab has it too (1 run).

**Cause.** `VlanWatch` keeps the places in which a digest entered, with no count for each. An exit uses none of them up, and a blocked copy keeps the list alive.

**Test.** `tests/finds/history/copies_move_to_blocked_copys_vlan.py` is expected to fail, and passes with `--control`.
