# H807: In capture files, a normalizer that gives packets new IP ids is accused of UDP keepalives that run beside a TCP transfer.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A function renews IP ids. Eight keepalives beside a TCP transfer give 3 modify and 2 inject. Two of four public captures are accused behind such a function too. Cause B. Fix: as H829.

**Test.** `tests/finds/field/keepalives_accuse_normalizer.py`, which is expected to fail.
