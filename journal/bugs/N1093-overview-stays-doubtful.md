# N1093: an open overview keeps saying that not all is known

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Opened on over 100 heavy drops, it stayed amber after they had left the period. A new tab was green.

**Cause.** A regression of N940's fix. Only a fresh read cleared the note that the first had been cut short.

**Fix.** N1036's fix, which that tester did not yet have, reads afresh once an incident seems too old.

**Test.** `tests/bugs/clients/overview_stays_doubtful.py` failed twice without that fix, and passed once with it. It takes six minutes, so CI does not run it.

**Cost.** None.
