# H826: In capture files, an honest firewall that masquerades and gives each TCP connection its own sequence offset is accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A firewall masquerades and gives each connection its own sequence offset. SYN-ACKs have the IP id 0, as Linux's do. 5 of 5 captures of 40 connections are accused, one of 17 modify and 1 inject, and so were 47 of 51 honest random ones.
Such traffic is clean live. Cause B. Proposed fix: as H829.

**What we did.** [A function now holds what its input capture has shown, when that is due](../entering-a-function.md). In 400 of the tester's random firewalls no honest one is now accused, where 47 were.

**Test.** `Entering.H826_*`. The script that first showed it passes.
