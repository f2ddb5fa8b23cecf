# N3044: In capture files, a function can move a frame to another VLAN if the tunnel that carries it has a tag too.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** permissions.md: "A frame must leave a function with the VLAN tags that it entered with". Both of the function's captures hold VXLAN on VLAN 99, and `--link-changes tags` is given.
One inner frame went from VLAN 30 to 40 without `retag`, and its block was clean (3 runs of 3). It is left of N2703, and 518afbab has it too.

**Cause.** `is_odd_around` looks at the inner tags only if the outer frame has none.

**Fix.** A frame's place holds the tags of both the tunnel and the frame inside. The type of a tag is read inside a tunnel or a mirror too.

**Cost.** None known.

**Test.** `Around.N3044_*` fails without the fix. The script that first showed the bug passes.
