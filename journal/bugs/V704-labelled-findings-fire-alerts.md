# V704: A migration or a security group fires a critical alert.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** `Tampering` and `PacketsDropped` fired, though every finding was `switched`.

**Cause.** The verifier's counter and the ledger's time of the last finding took labelled findings too.

**Fix.** Both leave out `switched` and `congestion`. The ledger's half takes edition 6. A staged chain still fires them, as its incidents are critical for the operator too.

**Test.** `VerdictCounts.V704_*` and `ManyTaps.V704_*`. `tests/bugs/reports/honest_switch_fires_critical_alerts.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
