# N822: in capture files, an honest NAT can be accused among like keepalives of many connections

Status: fixed

**Found by.** A tester (a model), on the real program. It is what remains of N774.

**How it showed.** With keepalives of IP id 0 on 40 connections, a NAT that blocks 5% was accused in 4 or 5 of 40 captures, against 19 to 23 before N771's fix. One with two queues that blocks nothing was accused in 17 of 40, against 13.

**Cause.** A wrong choice between two lookalikes of new connections left the other one inside, alone. The next tie then had no rival, and taught a wrong translation as a fact.

**Fix.** [N820](N820-nat-port-of-a-later-lookalike.md)'s, which has the counts: a tie near a packet that a guess passed over is a guess too. Rarer cases remain, as [N840](N840-nat-among-lookalikes-remains.md).

**Test.** `tests/bugs/captures/nat_lookalikes_still_accused.py`, plain and with `--queues`.

**Cost.** N820's. A wrong guess makes a later packet of that connection unknown.

Leads of that tester, not followed up: one keepalive that was dropped on the first link was told as 26 packets (1 before N771's fix); two chains of two functions read worse than before it; and a NAT's own lookalike
packets gave false drops with and without it.
