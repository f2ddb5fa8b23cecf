# N451: identical packets that a function held across its witness's restart read `inject`

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) showed it on the real programs. A first test in the simulator did not show it.

**How it showed.** A function with `may_drop` holds each of 50 identical packets a second for 6 s. After its witness's restart, 32 read `inject`.

**Cause.** By reading: copies that entered just before the restart were never logged. The verifier knows such a packet as lost on the link before, but a later copy had taken its place there.
So more came out than it had records of. The fix of [N387](N387-blocked-packet-after-a-restart.md) did not reach this, since no record seemed to be missing.

**Fix.** For 30 s after a restart, a packet that the witness cannot place is in doubt if a copy of it entered in the first second, and was held or blocked.

**Test.** `tests/bugs/verdicts/held_copies_after_restart_accused.py`.

**Cost.** In those 30 s, a function that repeats such a packet gets doubt, and no finding. Eight bytes more for each packet that a witness awaits.
