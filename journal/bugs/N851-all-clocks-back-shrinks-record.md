# N851: if the verifiers' clocks go back with the tagger's in a power cut, the record of the lost log covers none of its blocks

Status: open

**Found by.** A developer (a model), on the real programs. It is the remainder that [N594](N594-reboot-with-step-back-shrinks-record.md) names.

**How it showed.** The verifiers were down for 8 s, in which all taps restarted. The clocks of the tagger and the verifiers went back by 30 s. The `tagger_restarted` record was 0.05 s long, and 639
packets lay in no verdict by either clock. The record still stands for their blocks by number.

Ten other mixes of steps, forward and back, by 3 s to an hour, of the tagger, the verifiers or both, left no packet out.

**Cause.** With no tap left, the step is measured by the verifier's wall clock, which went back too.

**Fix.** None was built. The mark's own date shows that the clock went back, when it is later than the new log's start, but not how long the old log ran on. A record that reached the mark would still
miss the time after it.

**Test.** `tests/bugs/verdicts/reboot_with_step_back_shrinks_record.py --verifiers-too`, expected to fail.

**Cost.** None yet.
