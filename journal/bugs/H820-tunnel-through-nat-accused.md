# H820: In capture files, a NAT that translates the outer header of a client's own GRE tunnel is accused, and so is the next link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A NAT translates the outer header of ten GRE packets: 10 modify at the NAT, and 10 more on the next link. A new source port on VXLAN does the same to every packet. Cause: ties use the inner packet, and `Reconciler::fit` calls a rare new wrapping
`kChanged` whatever the permissions. Fix: at a NAT, tie by the outer packet first, as the live witness does.

**Fix.** The cause is as read. Where the inner packet is tied and its tunnel differs, the outer packet goes through an `Interior` of its own, by the same permissions. If that allows it, the frame goes on as a changed packet.

**Cost.** None.

**Test.** `Around.H820_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** This caused [N2700](N2700-nat-redirects-tunnel-packet-clean.md), which is fixed. What is left is [N2707](N2707-other-tunnels-through-nat-accused.md).

That is fixed too.
