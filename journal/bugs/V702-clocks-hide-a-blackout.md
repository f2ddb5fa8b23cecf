# V702: If two taggers' clocks differ, a dead firewall raises no blackout.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** At 45 s apart, 25 s of it raised no warning.

**Cause.** The ledger took each turn between the taggers for a step of one clock.

**Fix.** Each verdict says how far its dates are from its chain's clock, and the ledger [goes by that one](../incidents-by-one-clock.md). It takes edition 6.

**Test.** `ManyTaps.V702_*` and `ChainsClock.*`. `tests/bugs/reports/taggers_clocks_hide_a_blackout.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
