# V703: If two taggers' clocks differ, ordinary drops make many incidents and pages.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** At 130 s apart, 25 drops made 24 incidents, with rates of up to 100%.

**Cause.** The ledger took each turn between the taggers for a step of one clock.

**Fix.** Each verdict says how far its dates are from its chain's clock, and the ledger [goes by that one](../incidents-by-one-clock.md). It takes edition 6.

**Test.** `ManyTaps.V703_*` and `ChainsClock.*`. `tests/bugs/reports/taggers_clocks_split_an_incident.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
