# H804: A bridging function with no permission can move some of a connection's frames into another VLAN, and they read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Promise 3, and witness-guide.md: "Each VLAN has its own connections." A bridge with no permission moves 100 of 1,250 frames from VLAN 30 to 40, with no finding and no doubt. The same page lets any function "rewrite Ethernet headers",
so this needs a decision. Cause: tags are only in the envelope, which is compared on links alone. Fix: a permission for changing tags, or hold a connection to one VLAN on the way out. Otherwise say it in threat-model.md.

**Cause, confirmed.** Nothing compared a frame's tags across a function, live or in files.

**Fix.** Frames that enter in one VLAN must leave in one, for each connection, and for each pair of Ethernet addresses that is kept (`permit/kept_vlans.h`). One that does not is unknown. [The options](../holding-a-function-to-its-vlans.md) are apart.

**Cost.** A route that moves to another VLAN leaves its live connections unknown for 25 s. A witness that has seen a tag keeps a table of the frames inside; its CPU was not measured.

**Test.** `Unchecked.H804_*`, which fails without the fix, and `Around.H804_*`, which we did not run so. The script that first showed the bug passes, with and without `--control`.

**Since.** A tester (a model) found [N2702](N2702-bridge-behind-router-moves-vlan-clean.md) and [N2710](N2710-function-changes-vlan-kind-clean.md), which are fixed. What is left is [N2703](N2703-first-frames-in-other-vlan-clean.md).

N2703 is fixed too: a change of tags now needs the permission `retag`, and the rule above holds for a function that has it.
