# Waiting for another CPU

This design was [replaced](no-cpu-waits.md).

**The problem.** A connection that changes its CPU must follow its held frames on the old one. The new CPU spun for them, gave up in silence after 50 ms ([N1686](bugs/N1686-stalled-cpu-reorders.md)),
and broke a deadlock by taking the other's queue over ([N1480](bugs/N1480-two-cpus-trade-held-connections.md)). A [parked](parking-frames.md) queue opened after 0.5 ms whatever had happened. A developer (a model) made these runs, on a machine at a load of 60 to 90.

Frames in a stalled CPU's backlog cannot be fetched back, and later ones keep coming. So those must be stored, slowed, dropped or let past. We store some, and then slow the rest.

| Option | Outcome |
|---|---|
| Only wait longer, for 1 s | Built first, and 0 of 13 runs reordered. But a TCP sender then froze two CPUs for that second ([N6102](bugs/N6102-tcp-lock-deadlocks-a-wait.md)). |
| Deep queues that a program keeps shut by renewing a plug in a band of its own | Nothing would spin. But a spell could not end at once, a late `ifb` tasklet would let it open, and what it had stored would overflow the next ring. Reasoned. |
| Never spin, and always park | A TCP stream's release draws frames that must follow the other CPU's parked ones, and so on without end. Spinning stops that, since it slows the sender. Reasoned. |
| Let the old CPU's fence open the parked queue | The new CPU could not add to it meanwhile, so a flood would never catch up. Reasoned. |
| **A ladder of plugs, with a look as each leaves** | Built. |

A parked queue has plugs for 0.5 ms, and then for 0.25, 1 and 4 ms, 12 ms in all. As each leaves, the hub looks whether the awaited frames are through, and if so ends the spell.
A queue awaits only older ones, so the oldest can always open. The bucket holds only 5 ms, so its own CPU's stall does not use the ladder up.

So a CPU can nearly always give way, and taking over is gone, with its handshake and its timeout of 2 ms. Of CPUs that wait for each other, the one with the smallest frame parks.

## What went wrong

- **Fillers had tickets,** and only the frame with the last ticket has a fence sent after it. So a spell that was ended with no frame behind its fillers had no fence. The old code had that too, and hid it behind its 50 ms.
  We took it for the cause of P9's test failing. It was not: the socket's lock was.
- **Parking ran out of queues,** in 1 of 4 tries of that test, since one that has been ended rests for 5 ms. A parked frame may now take a resting one.
  Real TCP through three functions then still distrusted its chain in 2 of 4 runs. We took that for the same, since the tagger had 4 queues and wanted 10 within a second. Four are now kept for parking.
- **A plug cannot be a filler's seed,** since an `ifb` flags it so that it skips the hub's action. The spell is ended from the fences' hook.

## What still spins

No default was to spin for over 100 µs. **That is still missed.** These are all the waits in three runs of one TCP stream of 7.5 to 8.3 Gbit/s, of 3 s each, on eight cores.

| Run | Under 0.1 ms | To 0.3 | To 1 | To 3 | Longer | Of one core |
|---|---|---|---|---|---|---|
| 1 | 88 | 40 | 5 | 1 | 0 | 0.4% |
| 2 | 159 | 73 | 31 | 0 | 0 | 1.0% |
| 3 | 138 | 62 | 28 | 4 | 3 | 2.3% |

Half of those over 0.1 ms found room in the other's queue, and so waited only for a release. A release of 128 packets takes about that long, so a frame that must follow it cannot wait less unless it is parked.
To park costs as much CPU, adds 0.5 ms, and in a stream draws further parks. The other half waited for a full spell's end. To end it from afar is to take the queue over, which was N1480.

## What it costs

Each park now ends with fillers, about 0.1 ms in a short queue and up to 0.7 in a long one at `rx`, by [the earlier figures](ending-a-spell-cheaply.md). A stall of over 12 ms still spreads to the CPU that waits, and now for up to a second.
