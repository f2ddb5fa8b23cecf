# H801: A NAT with flush whose rule comes after a connection's first packets is accused of modifying every later packet.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

networks.md, of `nat` and `flush`: "A packet that leaves in a new way, or untranslated, is `unverifiable` and no finding." Linux gets its DNAT rule 2 s into a connection, and about 1,250 packets, all the later ones, are modify.
Cause: `may_be_picked_anew` (permit/translations.cc) is false if the old way changed neither end, and a packet that breaks teaches nothing. Proposed fix: treat an untranslated way as free to be picked anew.

**What we did.** With `flush`, a connection that was not translated may begin to be. That is a doubt for one packet. We first allowed any new way, which was too wide (N2421).

**Test.** `BothWays.H801_*`. The script that first showed it passes.
