# No CPU waits for another

**The problem.** A connection that changes its CPU must follow its held frames on the old one. The new CPU [joined their queue, or spun](waiting-for-another-cpu.md) for up to a second, and parked its frame only for 12 ms.
That bred [six bugs](trying-the-waits.md): rings of CPUs, rings across taggers, stalls that spread, and overtaking to break a ring. A spin in a softirq stops every tenant of that CPU, which is worse than to reorder the watched chain.

**The rule now.** Only its own CPU adds to a spell's queue. A frame that could pass another CPU's is parked, in a queue that belongs to no CPU and lets a batch go only when all before it is through.
Frames wait for older frames, and CPUs for nothing. So no ring can form, and the code that found and broke rings is gone, as are joining and the ladder of plugs.

A developer (a model) made these runs, on four cores of a shared machine at a load of 60 to 190.

## Options

| Option | Outcome |
|---|---|
| Keep the design, and overtake after 100 µs | No spin, but any flood that moves in a spell would be reordered, with no fault. Reasoned. |
| Stop holding a chain whose connections move | That is any TCP stream ([P9](bugs/P9-one-tcp-stream-stops-the-holds.md)), and the first move comes before the warning. Reasoned. |
| A parking queue for each CPU | A connection that goes to and fro needs a barrier for each move, and may never catch up. One that visits 32 CPUs in a spell needs 32 queues. Reasoned. |
| Keep an `ifb` queue shut by renewing its plug | A program sees the plug only in the device's tasklet, when the queue may have sent more. Reasoned. |
| Hold the frame by the debt of an `htb` class | An idle class regains its own tokens, and lets one frame go. Reasoned. |
| **One queue for all CPUs, with barriers that a program puts back** | Built. |

## Why it works

- **A `macvlan` device hands an entry to a program within its queue's run.** So the program decides before the queue can send the next. At `rx` the `macvlan` is on an `ifb`, which keeps the flags that a redirect would lose.
- **`htb` sends a frame with its own handle as priority first.** Under a `tbf`, that gives a way back to the head. It shapes nothing, and stands in for `prio`, which the build machine's kernel lacks.
- **A run is one CPU's, and takes 64 entries.** A batch has at most 40 frames, so it leaves on one CPU. The next leaves only after its fence, so that may be any CPU.
- **Racing CPUs add frames out of their tickets' order.** So the queue counts what has left, and a ticket is through only when none before it is missing.
- **A fence now follows the first frame to leave,** and notes how far the queue has got when it first comes round. It used to follow the last ticket, which a queue with overlapping spells may not reach for long.

A spin of up to 90 µs remains, for frames that are already leaving. It saves a barrier, and lets a parked flood catch up. A CPU spends at most a tenth of its time so, in each tagger.

**One wait can be longer.** CPUs that add to one parking queue share its lock, and Linux spins for a holder whose virtual CPU is stolen. From 6.19, a CPU that is about to take that lock also adds for those that come meanwhile.
A barrier must be back before its queue sends anything else, so it waits for that CPU, for up to 0.1 s. That is the lock's own risk, a few instructions earlier, and no ring can form. It takes a connection that adds from a second CPU while it is parked.
With a limit of 90 µs, 11 noisy runs of 96 mixed ones ended in distrust for that reason on this virtual machine, though none was reordered.

## Runs

| Test | Before | After |
|---|---|---|
| A connection beside two that keep moving, at both points | Reordered or distrusted, 2 of 2 | In order, no distrust |
| Stretches of 400 of its packets that were reordered, in 150 s | 72 of 5,738, and 47 in silence | 0 of 4,759 |
| Longest stop of its sender, with one tagger or two | 0.98 to 1.03 s, 4 of 4 | Within the test's 0.9 s |
| Longest stop of the CPU that a connection moves to, in a stall of 0.2 s | 176 and 183 ms (a tester's runs) | 0.7, 1.1, 1.1, 2.4, 6.5 and 10 ms |
| P9's stream, with one try | Distrusted in 5 of 26 at `tx` (a tester's runs) | No distrust |

In P9's stream, 573 and 1,032 entries went through parking queues, barriers' polls included, beside about 46,000 frames. A flood of 200,000 that changed CPU 40 times had about 1,200, so it catches up.
`waits_meet_faults.py` lost and reordered none of 1.9 million datagrams, in one run at `rx` and one with local senders at `tx`.

`lab/netns/speed.sh` ran one TCP stream in turns with the old build, on cores that were far from idle. It shows no difference, and could show only a large one.

| Run, in order | Untapped, Gbit/s | New: Gbit/s; clean | Old |
|---|---|---|---|
| 1, an early form | 6.3 | 3.0; 64% | 2.8; 100% |
| 2, the same; the taps' rings overflowed | 8.4 | 6.7; 0% | 7.0; 0% |
| 3 | 9.8 | 5.2; 100% | 2.6; 100% |
| 4 | 7.0 | 2.4; 74% | 2.3; 42% |
| 5, with the wait for a handover | 4.2 | 3.1; 100% | 3.1; 100% |
| 6, the same | 8.0 | 5.6; 100% | 2.8; 100% |

A stream of 1 Gbit/s read 97 to 100% clean in all six with the new build.

## What it costs

- A tagger needs the module `sch_htb`, and has two parking queues where it kept four spells' queues.
- A barrier that waits is polled every 128 µs. It is a copy of a frame cut down, as a plug is.
- A flood that moves in a spell used to be slowed once it had filled the spell's room. It is now stored until that spell's next plug leaves, up to 4 ms, and then leaves in batches at a CPU's speed. A short shaper further on sees a larger burst.
- Parked frames are counted back, but not checked for their length and addresses.

## What went wrong

- **A merged frame of 242 bytes made no barrier,** so it overtook. Nor did a tunnel's on Linux 6.12, which was [N3341](bugs/N3341-merged-tunnel-frame-begins-no-spell.md). That had cost only bits, and would now have cost order, so it is mended.
- **Parked frames first ignored new spells,** so that the queue would drain sooner. One run of a TCP stream then read 36% `timing_noise`, and they now wait for their own spells. But the old build read as much in later runs on those crowded cores, so that may not have been the cause.
- **On Linux 6.1 a barrier that was still merged got lost** ([N7001](bugs/N7001-merged-barrier-is-lost.md)).
- **An outlet that was down lost a parked frame.** A barrier is now added only while all its queue's devices run.
- **Linux 7.3 refuses a `txqueuelen` of 131,072,** so the limit is on an inner `pfifo`.
- **[N6555](bugs/N6555-end-of-a-full-spell-is-overtaken.md) was no matter of waits at all.** A stall leaves a spell its plugs.

## What is left

- A stall that outlasts the queue: [N7000](bugs/N7000-endless-stall-reorders.md).
- A batch may be split if `net.core.dev_weight` is lowered, or if a poll takes longer than its plug. If another CPU then sends the rest, the chain is distrusted. That was not seen.
- **Linux ran a spell's `tx` queue on a CPU that was not its owner,** four or five times in some 250 runs, and in none of 220 later ones. In the one case that we caught, the test did not use that CPU. The cause was not found, and no packet was reordered.
  The queue now becomes that CPU's, and the chain is distrusted if earlier frames were not yet through. By the code, a frame that its owner handles in just that moment could still pass unnoticed.
- Floods from more CPUs than there are parking queues share one, which sends on one CPU at a time. They would catch up only in a lull. That was not tried, nor were real cards.
