# N2710: A function can turn some frames' 802.1Q tags into 802.1ad tags, and they read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 3, and permissions.md, VLANs. A tag of type 0x88a8 is another VLAN than one of 0x8100 with the same number. A bridge changes one frame of 400 so, and `verify` exits 0. It is left of H804.
Live, with kernel taps, 100 of 1,250 were changed, with no finding and no doubt (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `KeptVlans::Place` holds the tags' numbers and not their types.

**Test.** `Around.H804_N2710_*` has replaced the tester's script, which failed before the fix.

**Fix.** The outer tag's type is a part of the VLAN's name, live too.
