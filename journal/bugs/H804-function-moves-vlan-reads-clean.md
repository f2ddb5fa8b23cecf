# H804: A bridging function with no permission can move some of a connection's frames into another VLAN, and they read clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Promise 3, and witness-guide.md: "Each VLAN has its own connections." A bridge with no permission moves 100 of 1,250 frames from VLAN 30 to 40, with no finding and no doubt. The same page lets any function "rewrite Ethernet headers",
so this needs a decision. Cause: tags are only in the envelope, which is compared on links alone. Fix: a permission for changing tags, or hold a connection to one VLAN on the way out. Otherwise say it in threat-model.md.

**Test.** `tests/finds/field/function_moves_vlan_reads_clean.py`, which is expected to fail.
