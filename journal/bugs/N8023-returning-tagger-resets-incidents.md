# N8023: A tagger that comes back moves `latest` into the past, and resets incidents and loss rates.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** After a pause of 70 s, `latest.tampering` went back by as much, and two deeds 9 s apart made two incidents.

**Cause.** The ledger took its old blocks for a step of the clock.

**Fix.** A block that lies in its own tagger's outage does not move the chain's time. It takes edition 6.

**Test.** `ManyTaps.N8023_*`. `tests/bugs/core/returning_tagger_resets_incidents.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
