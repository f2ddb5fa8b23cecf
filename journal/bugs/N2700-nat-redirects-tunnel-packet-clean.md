# N2700: In capture files, a function with `nat` can send one packet of a tunnel to a stranger, and it reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 3, and permissions.md, which holds a connection to one translation. One of 400 GRE or VXLAN packets gets another outer destination, and `verify` exits 0. So it does if the rest are translated and one is not.
The fix of H820 caused it: before, those were `modify` and `not_captured`. Beside it is an older hole (one run each): if all of a capture is one translated VXLAN tunnel, the NAT or the next link can change one packet's VNI and read clean.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `fit_changed_tunnel` is asked only where `fit` sees a difference. Packets that keep their tunnel, or change it as nearly all do, teach `tunnels_` nothing, so the odd one is its first. Nor are the latter's headers compared.

**Test.** `Around.N2700_*` has replaced the tester's script, which failed before the fix.

**Fix.** Behind a NAT every tunnel packet whose inner one is unchanged now goes through the outer tie, so each teaches it. One that breaks with the others is at least in doubt.
