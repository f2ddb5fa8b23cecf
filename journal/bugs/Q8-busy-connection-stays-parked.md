# Q8: A busy connection that comes on several CPUs stays parked, late and out of order.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** With no fault, 120,000 packets/s of one connection from three CPUs were delayed by 230 ms at the median, and 59% were overtaken.

**Cause.** A parking queue lets a batch go, waits until it is through, and only then lets the next go. So it does on one CPU at a time what three did side by side. We counted 72,000 frames a second, in batches of 24. A connection leaves only an empty queue, so a faster one never did.
A second cause showed once the first was mended. CPUs that raced overwrote each other's note of where the connection's last frame was, so a sender could pass its own frame, with no warning.

**Fix.** A queue that is behind takes three frames for each four that it lets go, and other CPUs wait with theirs. A chain that makes them wait much is distrusted, and `status` says why. A queue that is full, or gains nothing, takes no frame until it is empty.
A place is changed by compare and swap, and a frame whose connection is in several queues follows them all. Each way of overtaking has a counter. [Catching up](../catching-up.md) has the options.

**Cost.** Such a chain is held only on trial, after 1, 4, 16 s and so on, so it needs a neighbour to be clean. In each trial its CPUs wait for some milliseconds, and its own frames can pass `max_delay` by as much. After a stall with thousands parked they can wait for most of a second, in turns of 1 ms.

**Test.** `SpreadTest.Q8_*` failed without the fix at `rx`; at `tx` it passed that one run. `tests/bugs/plane/busy_connection_stays_parked.py` passed its one run; it has no mark, since the GoogleTest covers the fix. None was overtaken, and p99 was under 0.1 ms, also with `--plain`.
