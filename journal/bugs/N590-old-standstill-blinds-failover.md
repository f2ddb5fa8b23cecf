# N590: an old standstill of a clock excuses tampering in a later outage of the verifiers

Status: fixed

**Found by.** A tester (a model), on the real programs. [N379](N379-unaware-suspend-accuses.md)'s fix caused it.

**How it showed.** The exit's clock stood still for 1 s, and the owner dealt with that. 82 s later the verifiers were down for 4 s, and a link dropped 10 packets. None got a finding.

**Cause.** The owner kept the note of the clocks from before the standstill until no replay could reach it, and an idle chain never saved a newer one. The next owner
found the standstill again, could not date it, and doubted its whole backlog.

**Fix.** The note is always fresh, and says when a standstill was last found. A new one makes a checkpoint due at once. The next owner doubts only up to that moment.

**Test.** `tests/bugs/verdicts/old_standstill_blinds_failover.py --unaware`, also with `--busy`, and `ClockNote.HandsOnWhenAStandstillWasFound`.

**Cost.** A checkpoint has a byte or so more, and each standstill costs one checkpoint for each chain of that tap. The inherited moment is late by a thousandth of the note's age.
