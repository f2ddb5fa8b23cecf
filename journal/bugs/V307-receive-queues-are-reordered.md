# V307: At an `rx` point with several queues, a hold reorders a connection that changes its queue.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 151 of 150,000 were overtaken at a tap device with two queues.

**Cause.** An ifb device has a tasklet for each queue, so a spell's frames left sorted by queue.

**Fix.** A connection's place has its queue's number, and a frame that comes by another is parked.

**Test.** `GuestTest.V307_*`, which fails without it at `rx`. `tests/bugs/plane/receive_queues_are_reordered.py` passed its one run; it has no mark, since the GoogleTest covers the fix.
