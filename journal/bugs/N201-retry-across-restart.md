# N201: Honest retries read `inject` when a link stalled across a tap's restart

Status: fixed

**Found by.** A tester (a model), first in `live_check --attach inline --seed 12`.

**How it showed.** The exit was down for 4 s. Ten DNS queries were sent meanwhile, and again 3.3 s later. The last link stalled for 1.5 s across
the restart, and then delivered the retries. All ten read `inject`.

**Cause.** Both copies had been excused and given up. The arrival went to the older one, which made it later than the limit of 3 s.

**Fix.** Of the excused copies, an arrival goes first to one that it would be in time for.

**Test.** `Vouching.ALateRetryIsNotTakenForItsLostQuery`, which fails on the old code.

**Cost.** None.
