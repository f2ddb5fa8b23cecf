# N2702: In capture files, a bridge behind a router can move a connection to another VLAN, and it reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** permissions.md, VLANs: frames must leave in one VLAN "if they keep the same two Ethernet addresses, as through a bridge". The link before the bridge is routed. The bridge moves one of two connections from VLAN 30 to 40, and `verify` exits 0. It is left of H804.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `is_odd_around` takes the VLAN and the addresses from `original.packet`, the first capture's, and not from the function's input.

**Test.** `Around.N2702_*` has replaced the tester's script, which failed before the fix.

**Fix.** The function's input notes a frame's VLANs and addresses where they differ from the first capture's, and the output is held to those.
