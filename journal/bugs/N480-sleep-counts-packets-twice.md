# N480: after a tap's sleep, packets are counted both in their block and as strays

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) repeated it on the real programs, with the fix of [N430](N430-blink-erases-backlogs-findings.md) in place.

**How it showed.** The exit or a witness slept for 0.02 to 4 s. The verdicts counted up to 126 packets more than were sent. After a tagger's sleep that its machine did not know of, it was 600 more. None had a finding.

**Cause.** While a tap is blind, a packet that seems to reach it late is taken as missing, and its arrival as extra. After a sleep, the clock's error makes a second's packets seem late.
A tagger whose clock stood still seems to have sent its packets after they arrived. Both halves are excused, and the extra one was counted among the strays.

**Fix.** An excused extra packet is not counted if it is one that had been missing, or is from a time when the clocks are in doubt. Its stray record is still given.

**Test.** `tests/bugs/verdicts/sleep_counts_packets_twice.py`, also with `--unaware`.

**Cost.** None.
