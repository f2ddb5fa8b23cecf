# N2703: If a function moves a connection's first frames to another VLAN, they read clean and the honest rest does not.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 3. A bridge moves the first 200 of 600 frames from VLAN 30 to 40. About 150 of those are clean, and none of the 400 that it left alone. It is left of H804.
Live, with kernel taps and the first 300 of 1,250 moved, 115 were clean and 1,135 `unchecked_change` (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `KeptVlans::admit` believes the first way that it sees. A live witness cannot know better at that time, but files hold both ways, and show which one kept the VLAN.

**Test.** `tests/finds/field/first_frames_in_other_vlan_clean.py`, which is expected to fail.
