# N8026: A tagger that comes back makes the ledger forget a blackout.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A firewall let none of 1,000 packets through, and raised none.

**Cause.** As in N8023. The ledger then forgot that anything had passed.

**Fix.** As in N8023. It takes edition 6.

**Test.** `ManyTaps.N8026_*`. `tests/bugs/core/returning_tagger_hides_blackout.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
