# H905: After a firewall has blocked 400,000 packets of a flood, the packets that it replays get no finding, though no tap had trouble.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

**Promise.** Promise 4. docs/deciding.md admits the cap. docs/verdicts.md lists the causes of `late_or_injected`, and this is not among them.

**What happens.** A firewall blocks 40,000 packets/s for 10 s. From 3 s after that it sends 40 of the tenant's packets twice. None is a finding: they read `late_or_injected`.
No tap had trouble, and nothing was shed or moved. By the cap's arithmetic, a firewall that blocks over 10,000 packets/s has this excuse all the time.

**Cause.** `Counter::shed` (decide/counter_limits.cc) forgets the names past 300,000, and `shed_until_` then excuses every extra packet with no bound.

**Runs.** 2 of 2. The control passed. **A regression:** in one run 207f277 told all 40.

**Fix.** Keep the forgotten names in a filter of a few bits each, so that a packet which is surely not among them is told.

**Test.** `tests/finds/stress/blocked_flood_excuses_firewall.py`, which is expected to fail.
