# H829: In capture files, a firewall with nat and normalize can falsify one SYN-ACK's sequence number, and verify exits 0.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md, Permissions: "No segment of a shifted connection may keep its numbers, but for a reset." A masquerading, clamping firewall adds 777 to one SYN-ACK's number and to no other packet's.
Among 40 connections `verify` exits 0. If the connection is alone it gives 2 modify. Cause B: all SYN-ACKs are one mixed family, so `known_from` learns no offset.
Fix: let a packet enter only once the function's input capture has shown it, in that capture's order.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md). And a family's only member of a known connection teaches that connection's offset, whatever other connections' members are inside.

**Test.** `Entering.H829_*`. The script that first showed it passes.
