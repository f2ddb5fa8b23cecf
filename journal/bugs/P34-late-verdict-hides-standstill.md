# P34: If all a chain's other taps restart and its last verdict was late, a witness's standstill accuses its function.

Status: fixed
Class: WRONG

**Found by.** A study (a model) that changed only how the tagger plans its holds. `Sleeps.N595_OneAccusesNobodyIfAllOtherTapsHaveRestarted` then gave 50 drops and 48 modifications at an honest function.

**Cause.** The holds did no harm. They made verdicts some tenths of a second later, and the new owner's log lacked its warning of a standstill.
The ledger said how long ago the mark was saved, and the verifier added that to the mark's *date*, which trails its saving by the time that the verdict took. A lone clock that had lost less than that agreed with the sum.
So any chain whose verdicts were over 0.5 s late had the bug, and a firewall that blocks a packet is enough.

**Fix.** The ledger dates the checkpoint, whose note of the clocks is taken as it is sent: [N595](N595-short-standstill-missed.md).

**Test.** `Sleeps.P34_*` has a firewall that blocks some packets, and the usual tagger. Without the fix it gave the study's very findings.
