# N594: if all of a chain's taps restart and the tagger's clock goes back, the record of the lost log covers none of its blocks

Status: fixed

**Found by.** A tester (a model), on the real programs. It is what [N378](N378-step-back-shrinks-lost-record.md)'s fix left.

**How it showed.** The verifiers were down for 8 s, in which the taps restarted, the tagger with its clock 30 s back. The `tagger_restarted` record was 0.05 s long, and over 600 packets lay in
no verdict by either clock. No block read clean.

**Cause.** The note of the clocks knew a clock by its tap's process. With none left, nothing said how large the step was.

**Fix.** The note also says how the mark's wall clock stood to the verifier's. With no tap left, the next owner measures the step by its own wall clock. That can only lengthen the record.

The group's leader knows the tagger's skew too, but its figure is not saved with the mark. An owner that hears the new clock and then hands the chain on, as happens while servers
come back one by one, would have overwritten it.

No steady clock spans such an outage, so some wall clock has to be believed. If the verifier's goes back as well, that much of the step cannot be told from a shorter outage ([N851](N851-all-clocks-back-shrinks-record.md)).

**Test.** `tests/bugs/verdicts/reboot_with_step_back_shrinks_record.py`, `RecordAfterAPowerCut.*` and `ClockNote.GivesTheOldWallClockByTheVerifiersIfEveryTapHasRestarted`.

**Cost.** A checkpoint has a byte or so more. If all taps restart and the new owner's wall clock is ahead of the last one's, the record is longer by the difference at each end.
