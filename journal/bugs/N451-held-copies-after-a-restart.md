# N451: identical packets that a function held across its witness's restart read `inject`

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) showed it on the real programs. A first test in the simulator did not show it.

**How it showed.** A function with `may_drop` holds each of 50 identical packets a second for 6 s. After its witness's restart, 32 read `inject`.

**Cause.** By reading: copies that entered just before the restart were never logged. The verifier knows such a packet as lost on the link before, but a later copy had taken its place there.
So more came out than it had records of.

**Fix.** For 30 s after a restart, the verifier doubts as many unplaced copies of a packet as were repeated, and held, in the first 3 s. The first fix had no such limit ([N551](N551-restart-hides-replays.md)).

**Test.** `tests/bugs/verdicts/held_copies_after_restart_accused.py`.

**Cost.** A function that adds no more copies than that gets doubt, and no finding. Up to eight bytes more for each packet that a witness awaits.
