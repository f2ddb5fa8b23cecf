# N594: if all of a chain's taps restart and the tagger's clock goes back, the record of the lost log covers none of its blocks

Status: open

**Found by.** A tester (a model), on the real programs. It is what [N378](N378-step-back-shrinks-lost-record.md)'s fix leaves.

**How it showed.** The verifiers were down for 8 s, in which the taps restarted, the tagger with its clock 30 s back. The `tagger_restarted` record was 0.05 s long, and over 600 packets lay in
no verdict by either clock. No block read clean.

**Cause.** The note of the clocks knows a clock by its tap's process. With none left, nothing says how large the step was.

**Fix.** None was built, for lack of time. A mark that is later than the record's end shows a step, but not how long the lost time was. The verifier's wall clock is another machine's.
The group's leader knows the tagger's last skew, so its answer to a claim could say what the old clock would show now.

**Test.** `tests/bugs/verdicts/reboot_with_step_back_shrinks_record.py`, expected to fail.
