# H820: In capture files, a NAT that translates the outer header of a client's own GRE tunnel is accused, and so is the next link.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A NAT translates the outer header of ten GRE packets: 10 modify at the NAT, and 10 more on the next link. A new source port on VXLAN does the same to every packet. Cause: ties use the inner packet, and `Reconciler::fit` calls a rare new wrapping
`kChanged` whatever the permissions. Fix: at a NAT, tie by the outer packet first, as the live witness does.

**Test.** `tests/finds/field/tunnel_through_nat_accused.py`, which is expected to fail.
