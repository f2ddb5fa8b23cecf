# N882: after the upgrade, what a restore under 0.3.0 lost is not said to be `lost`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A finding was shown, and then lost in a restore under 0.3.0. After the upgrade, a search for tampering in that period said "no verdicts match" and "current".

**Cause.** Reads go by three fields of a chain's head, which are set when the `verdicts_lost` record is appended. 0.3.0 had none of them.

**Fix.** Such a head has skipped numbers and no `loss_end`. Its assignment is the last restore's stamp, plus one for each later move, and so bounds the lost times, sequence
numbers and incident positions. Reads use that. Filling the fields in when a head is loaded was not tried: replicas that upgrade at different times would store different heads.

**Test.** `Restored.ALossThatTheLastReleaseRecordedIsToldToReadsThatReachIt`. `tests/bugs/operator/upgrade_forgets_earlier_restores_loss.py` needs the program of 0.3.0, so CI does not run it.

**Cost.** A read from a cursor just past the record may say `lost` too, by one verdict for each move since. The loss ends at the stamp plus the tagger's present skew, not at the first block after it.
