# N571: in capture files, a held packet that was sent twice is no drop

Status: fixed

**Found by.** A tester (a model), on the real programs. N371's fix caused it.

**How it showed.** Held for 5 s while 2,500 others passed, it gave no finding and exit 3. So did a unique packet that was held past the capture's end,
beside copies.

**Cause.** The aligner excused any last copy, even if its twin had come long before. The census then saw equal counts, and `CopyGate` erased the drop.

**Fix.** The last copy is excused only if it is not late for the latest copy that was taken. A packet that is late by both the clock and the timeline
bears out a finding, whatever the counts.
The first form accused an honest chain (seed 1146 of `random_copies.py`), so with a copy still to come the clock must fit too.

**Test.** `tests/bugs/captures/held_repeat_no_drop.py`.

**Cost.** None. A held copy in a steady stream, behind a function that blocks some, can still give unknown blocks and no finding: 1 of 400 random
chains.
