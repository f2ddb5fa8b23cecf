# N2703: If a function moves a connection's first frames to another VLAN, they read clean and the honest rest does not.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 3. A bridge moves the first 200 of 600 frames from VLAN 30 to 40. About 150 of those are clean, and none of the 400 that it left alone. It is left of H804.
Live, with kernel taps and the first 300 of 1,250 moved, 115 were clean and 1,135 `unchecked_change` (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Any function was trusted to choose a VLAN, so `KeptVlans::admit` believed the first way that it saw.

**Fix.** A function may change tags only with the new permission `retag`. Without it each frame that leaves in another VLAN is unknown, live and in files. [The options](../holding-a-function-to-its-vlans.md#the-permission-after-all) are apart.

**Cost.** After an upgrade, a function that changes tags reads `unchecked_change` until it has `retag`. So it does in files if only one of its two captures has tags. With `retag` its first choice is believed, as a NAT's is.

**Test.** `Unchecked.N2703_*` and `Around.N2703_*`. The script that first showed the bug passes, and failed before the fix.

**Review of the tests,** by a second model. The older tests of VLANs now grant `retag`, and assert the same. The case without it is new, and stricter.
