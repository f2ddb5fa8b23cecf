# N1032: old probes hide a real blackout

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A firewall on a quiet chain blocked 24 probes, which made a blackout. 31 s later it blocked all of 500 packets, and no blackout reached into that time.

**Cause.** A pause of 30 s ended a blackout, and by the rule of [N481](N481-blackout-after-quiet-untold.md) no other could begin until a packet had passed.

**Fix.** That rule is gone. Once a chain has passed traffic, each run of 2 s and 20 blocked packets is a blackout. None is stretched over a pause, which is what went wrong in the attempt at [N892](N892-blackout-of-bursts-untold.md).

**Test.** `tests/bugs/clients/old_probes_hide_blackout.py` and `Blackouts.OneIsToldHoweverLongTheChainWasQuietAndWhateverWasToldBefore`. The latter had asserted the old rule, and now expects the missing blackout too.

**Cost.** An idle chain gets a blackout for each such scan, not only the first. The ledger cannot tell a scan from wanted traffic.
