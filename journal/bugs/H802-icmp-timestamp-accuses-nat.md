# H802: Linux's own NAT is accused when two hosts behind it send ICMP timestamp requests to one server.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Two hosts behind Linux's masquerade send ICMP timestamp requests to one server, and 10 of the 20 answers are modify. If both use one id, the request whose id Linux changes is too.
Cause: `is_echo` (permit/change.cc) knows only types 0 and 8, so the two are one connection. Proposed fix: add types 13 to 18.

**What we did.** ICMP types 13 to 18 have an id, as an echo has.

**Test.** `BothWays.H802_*`. The script that first showed it passes.
