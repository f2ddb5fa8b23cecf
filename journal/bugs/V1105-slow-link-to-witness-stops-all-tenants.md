# V1105: once one tenant's fetches time out at a witness, no tenant there gets another verdict

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** Behind a link of 500 kbit/s, a quiet tenant's list was 32 s old after 40 s.

**Cause.** After a failed pull a link kept its questions and added more, and it slowed down only on an answer. So no answer came within 2 s again, and every tenant's news rode on them.

**Fix.** A failed pull's questions go back to their tenants' queues, and [the window](../fetching-from-far-taps.md) starts again from one run. It is for all tenants together. Questions of a feed that has ended are no longer asked.

**Cost.** None known.

**Test.** `LinkAlone.V1105_*`. In `tests/bugs/limits/slow_link_to_witness_stops_all_tenants.py` the quiet tenant's list was 0.9 s old.
