# Parking a frame instead of spinning

A frame whose connection has held frames on another CPU must follow them. Where it cannot join their queue, its CPU [spins](holding-in-the-kernel.md#order) until they are through that CPU's backlog.
Two CPUs that do so for each other never finish. We had taken that for a rare race of floods ([N1480](bugs/N1480-two-cpus-trade-held-connections.md)). It is what any TCP stream does whose two ends are on two CPUs ([P9](bugs/P9-one-tcp-stream-stops-the-holds.md)).

| Option | Outcome |
|---|---|
| Send the frame to the other CPU | RPS needs a write to sysfs. A `cpumap` is XDP's alone, and generic XDP would flatten a merged frame. Reasoned. |
| Count both directions as one connection, or a distrusted chain as one | One queue cannot deadlock. But frames of a direction that never changed its CPU would leave by another, and could pass their own forerunners in a late backlog. Reasoned. |
| Hold again and again, in short steps, until the other is through | No program sees a received frame leave its queue. Reasoned. |
| Park at every wait, so that nothing spins | A bulk chain fills its room with three frames, and must then wait all the same. Each wait would also cost a spell's start, and 0.5 ms. Reasoned. |
| **Park only where both CPUs wait, and neither can take the other's queue over** | Built. |

The parked frame gets a queue of its own CPU, plugged for 0.5 ms past the other queue's opening. Its CPU goes on, so its backlog empties, and the other CPU stops waiting. Five rules keep the order.

- **The CPU first ends its own spell.** The chain's later frames there follow the parked one, and must not pass those in an older queue.
- **The half millisecond is a guess, so it is checked.** The last plug, or an early end, passes a *barrier* that spins until the other's frames are through. If that deadlocks too, the chain is distrusted as before.
- **The smaller frame is parked.** Acknowledgements do not fill a queue's room, so the barrier is seldom reached early.
- **A parked queue is never taken over,** since its new CPU would wait at the barrier for itself. Whoever waits for it parks instead.
- **A deadlock is noted inside the wait.** It used to be read afterwards, when the other CPU might have stopped already, and the frame then passed with no distrust.

An earlier try at N1480 also put the frame into a new queue, and was worse. Its code was not kept, so we cannot say which of these rules it lacked.

| Four cores of a shared machine, at a load of 70 to 90 | Without | With |
|---|---|---|
| P9's stream of 1 Gbit/s, one run: clean; `timing_noise` | 28%; 65% | 94%; 0 |
| `BothWaysGatesTest.P9_*`: runs with distrust | 4 of 4 | 0 of 12; at a load of 130, 1 of 20 |
| The same on an emulated Linux 6.1 | Not run | 1 of 4 |

**What went wrong.** The first form failed both runs on the emulator. We guessed that making the plugs took longer there than 0.5 ms, so a CPU now plugs a second time. A barrier also counted any waiting CPU as a deadlock, though
one that can park gives way: that failed 2 of 4 runs. What is left, by a count at each place that distrusts, is two CPUs at their barriers. A parked queue that fills before its own CPU's backlog is through must
then either pass its room, which may lose packets, or pass the other's frames. It does the second, and says so.

## What still spins

The aim was that nothing spins for over 100 µs. **That is missed.**

- A frame that finds no room in the other CPU's queue waits for the spell's end, up to `max_delay`. Under one TCP stream at full speed that took 3% of a core. To end the spell from its own CPU, it would have to know
  that the owner is not adding a frame just then, and that the owner's earlier, unheld frames are through. Nothing tells either.
- A stalled CPU is waited for up to 50 ms, and then passed ([N1686](bugs/N1686-stalled-cpu-reorders.md)). A frame could be parked for longer, if a copy went round its own backlog and opened the queue when the stall ends. That was not built.
  A flood fills the parked queue in under a millisecond, so it would cure only slow connections.
