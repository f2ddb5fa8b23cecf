# U23: A busy kernel tagger adds 6.7 to 8.6 ms at p99 against a max_delay of 3, and a shared train holds other tenants' packets, even with carries = "none".

Status: open
Class: HARM

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A busy kernel tagger adds 6.7 to 8.6 ms at p99 against a `max_delay` of 3, and a shared train holds other tenants' packets, even with `carries = "none"`. The figure includes the lab's sending. Not traced.

**How to see it.** `bench cluster --attach kernel --rate 300000 --servers 1`; no test

**Mended in part.** A train with a chain that carries nothing now ends the spell on its CPU (`TrainTest.U23_*`). It still waits if its connection has just changed CPU.

**Left.** That wait, which `TrainTest.Open_U23_*` shows. To end another CPU's spell would race with that CPU's own frames, as in N1480.
One cause of the delay was [N2581](N2581-busy-server-wrong-verdicts.md)'s stalls of 50 ms. After that fix the bench above still had 4.0 to 7.1 ms in six runs. That is not traced, and has no test.

**Since then** an early end of a spell has become [much cheaper](../ending-a-spell-cheaply.md), which took 1.3 to 3.4 ms. The bench above was not run again on a quiet machine.

**It has been since,** once, at `dc96ba49` with the work on [parcels](../parcels.md), before [frames were parked](../no-cpu-waits.md). It added 2.7 ms at p99, which is within `max_delay`, with 99.8% timely coverage. The untapped lab had 0.35 ms.
One run does not close that half. The other half stands: the train is parked until the other CPU's spell ends. It could set that queue's `must_end`, but a CPU with no further frame might not act on that. This was not tried.
