# Q4: A tagger's stop loses the frames of a connection that stays parked.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** Five orderly stops under [Q8](Q8-busy-connection-stays-parked.md)'s traffic lost about 16,000 packets each, and five kills with restarts 11,250 in all.

**Cause.** A stop waits 2 s for its queues, and a new process 10 s for an old one's. That queue was never empty, and its device was then deleted.

**Fix.** Q8's, which needs no process. A stop, a removal and a new process also want the parking queues empty at several looks in a row, since a frame may be about to join one. Without that, a removal still reordered in one run of our test.

**Test.** `SpreadTest.Q4_*`; four of their six cases failed in one run without the fix. `tests/bugs/plane/stopping_tagger_loses_parked_frames.py` passed its one run; it has no mark, since the GoogleTest covers the fix. It lost none of 3,960,000, also with `--kill`, and a stop took 0.3 s.
