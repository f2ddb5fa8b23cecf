# N3380: A reload of a witness that was taken out of a chain loses its unread log, so tampering in that backlog gets no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), on the real programs, while looking for [N3203](N3203-reload-loses-removed-chains-log.md)'s mistake elsewhere.

**How it showed.** The tagger was cut off from 1 to 21 s. One of a function's two instances dropped 20 packets from 3 to 7 s, and was taken away at 9 s. Its witness was reloaded at 17 s.
None of the drops got a finding (1 run). They read `tap_blind` at that instance. With no reload, or with the instance left in, all were told (1 run each).

**Cause.** There are three, and each is enough.

- `Tap::save_logs` saves only the chains that the tap still has.
- A tap that has no chain left does not wait for its next process.
- Only read: the next process does not know which verifier may read a chain that it has left. `Directory::left` is in memory, so `PullGate` refuses the pull.

**What failed.** A fix of the first two, of about 30 lines. A test of the tap alone passed, and on the real programs the handover took place, but the drops were still untold (5 runs).
It was taken out again.

**Fix.** All three. The tap's cache has the left chains' readers, under the revision that it already has, so the next sync brings any later change. `Tap::save_logs` adds the logs of every place that the tap has left, with their lapses, and a tap that has such logs waits for its next process.
0.7.0 passes over both additions. Such a log keeps the time at which it ended, since a reader takes that for how far it is complete.

**Cost.** Until they expire, the logs that were handed on share one tenant's part of the memory.

**Test.** `AWitness.N3380_*`, which was expected to fail, and `Earlier.N3380_*`. `tests/bugs/core/reload_loses_a_left_log.py` told 0 of 20 drops before the fix, and tells all with it. It has no mark, since it has not had 20 runs under load.
