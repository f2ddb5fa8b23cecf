# N822: in capture files, an honest NAT can be accused among like keepalives of many connections

Status: open

**Found by.** A tester (a model), on the real program. It is what remains of N774.

**How it showed.** With keepalives of IP id 0 on 40 connections, a NAT that blocks 5% was accused in 4 or 5 of 40 captures, against 19 to 23 before N771's fix. One with two queues that blocks nothing was accused in 17 of 40, against 13.

**Cause.** Not proved. A guessed tie among like datagrams of new connections seems to teach a wrong translation.

**Fix.** None beyond N771's.

**Test.** `tests/bugs/captures/nat_lookalikes_still_accused.py`, expected to fail.

**Cost.** None yet.

Leads of that tester, not followed up: one keepalive that was dropped on the first link was told as 26 packets (1 before N771's fix); two chains of two functions read worse than before it; and a NAT's own lookalike
packets gave false drops with and without it.
