# N3380: A reload of a witness that was taken out of a chain loses its unread log, so tampering in that backlog gets no finding.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), on the real programs, while looking for [N3203](N3203-reload-loses-removed-chains-log.md)'s mistake elsewhere.

**How it showed.** The tagger was cut off from 1 to 21 s. One of a function's two instances dropped 20 packets from 3 to 7 s, and was taken away at 9 s. Its witness was reloaded at 17 s.
None of the drops got a finding (1 run). They read `tap_blind` at that instance. With no reload, or with the instance left in, all were told (1 run each).

**Cause.** There are three, and each is enough.

- `Tap::save_logs` saves only the chains that the tap still has.
- A tap that has no chain left does not wait for its next process.
- Only read: the next process does not know which verifier may read a chain that it has left. `Directory::left` is in memory, so `PullGate` refuses the pull.

**What failed.** A fix of the first two, of about 30 lines. A test of the tap alone passed, and on the real programs the handover took place, but the drops were still untold (5 runs).
It was taken out again. The third needs the left chains' readers to be stored or handed on, and then kept current. That changes who may read a tap, and there was no time to test it.

**Test.** `AWitness.Open_N3380_*` shows the first cause.

**Its class,** by a study (a model). The reload costs what a restart does, and reads `tap_blind`. That is from reading.
