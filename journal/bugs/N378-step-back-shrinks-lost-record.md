# N378: after the tagger's clock goes back, the record of a lost log covers none of its blocks

Status: open

**Found by.** A tester (a model). Release 9bb1a7a has it too.

**How it showed.** The verifiers were paused for 8 s, in which the tagger's clock was set back 30 s and the chain got a new key. The record of the lost log was 0.05 s long,
so a read of that period gave nothing. No block read clean, and the record is in the list.

**Cause.** `Judge::tell_lost_blocks` lets the record run from the mark's time, on the old clock, to the new log's start, on the new one.

**Fix.** None tried. The record must also reach as far past the mark as time has really passed, and a new owner has no clock for that. The verifier's wall clock steps with the tagger's
if they share a machine, and the tagger's monotonic clock does not outlast a reboot or a move. The ledger would have to give the mark's age with each claim.

**Test.** `tests/bugs/verdicts/step_back_shrinks_lost_record.py`.

**Cost.** None yet.
