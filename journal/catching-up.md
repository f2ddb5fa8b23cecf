# How a parking queue catches up

**The problem.** One connection from three CPUs stayed parked for good, 230 ms late, and most of it overtook ([Q8](bugs/Q8-busy-connection-stays-parked.md)). A developer (a model) made these runs, on five cores of a shared machine at a load of about 50.

**The trace.** In one second of that state, with fences of 40 laps, the qdiscs and devices counted:

| | |
|---|---|
| Frames that came | 111,000 |
| Frames that the queue let go | 72,000 |
| Barriers; racing CPUs add several at once | 3,030, or one for 24 frames |
| Polls of barriers, 32 µs each | 27,800, or 0.89 s |

So a batch took 330 µs, nearly all of it in carrying the frames through the chain. We had guessed at a barrier for each frame. Nothing is so wrong: order across CPUs means one CPU at a time, and three CPUs can always bring more.

## Options

| Option | Outcome |
|---|---|
| Make the drain faster | Moves the rate at which it fails. Reasoned. |
| Keep order only within each CPU | A TCP stream comes on two CPUs in turn, and looks the same. Reasoned. |
| Begin no spell for a connection that is on several CPUs | Costs a hash for each frame, and a flood can begin during a spell. Reasoned. |
| Let the connection overtake once | Reorders with no fault. Kept only as the last resort. |
| **Make the other CPUs wait, as for a lock, and then distrust the chain** | Built. |

[No CPU waits for another](no-cpu-waits.md) still holds in that no CPU depends on a wait. Each is for 1 ms at most, only while frames keep leaving, and never on the CPU that the queue needs next.

## What went wrong

- **One frame for each two, and distrust after 1 ms in all,** distrusted a sender of 40,000 packets/s that only moves, in both cases of `N6553_SoDoesOneThatKeepsMovingItself`. Three for four, and a tenth of the time, passed six of six.
- **The CPU with the queue's timer never waited, and a lull of 0.4 ms ended a wait.** With a next hop of 20 µs a frame, a batch is quiet for longer. The queue filled in 40 cases of 50.
- **A queue stopped being behind under 128 frames.** It then swung between 120 and 290 for good. It is now behind until it is empty, or stands for a spell.
- **One run in eight was still reordered, with no counter raised.** CPUs overwrote each other's places. That is as old as parking, and hid behind the larger fault.
- **One stall distrusted a chain,** since it used up the allowance of waits. The gate now [rests first](bugs/N8153-two-taggers-distrust-a-wandering-connection.md).

With the first four mended, 50 cases of 50 passed, and the first script had none overtaken of 14,400, at 0.02 ms.
