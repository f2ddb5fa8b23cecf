# Ending a spell cheaply

A spell that has filled its room is ended by filling its queue, until that [drops its plug](holding-in-the-kernel.md#what-makes-a-frame-wait). A study, which is not our run, gave 5 ms for that with merged frames, and a fifth of a TCP sender's core.

**The cause** was not the copy, as we had thought. To trim a filler's seed, Linux first moves all its pages into its own buffer. That buffer never shrinks, and each of up to 512 copies gets a new one as large, zeroed.

| Option | Outcome |
|---|---|
| Let the frame that fills the room spin until the spell ends | The study's. It stalls the CPU's other tenants for up to 3.5 ms. Not taken. |
| Keep the plugs in a band of their own, which one filler empties | It needs `prio` under `tbf`, and the build machine's kernel has only `htb`, `tbf` and the fifos. `htb` takes a packet out to peek at it, so a plug could no longer be dropped. Reasoned. |
| Have Linux cut the seed, and use its first piece | A `macvlan` never cuts, and the sampler's devices cannot hand a piece on. Reasoned. |
| Guess when the room will fill, and plug only for so long | TCP fills it with one burst of three frames. Reasoned. |
| **1. Do not trim a filler** | Its copies share its pages. |
| **2. Fit the queue to the spell** | The limits were 512 entries at `rx` and 256 at `tx`, for chains that share trains. They are now 296 and 168, and every other queue has 48. A chain takes a short one if its last full spell would have fitted. |

A throwaway test timed `send()` on a veth, as medians of 100 spells, in µs. Each figure is one run, on four cores of a machine at a load of 50 to 90. The time includes delivering the held frames, about 400 µs for 128 single ones.

| The frame that ends a spell | Before | After 1 | After 1 and 2 |
|---|---|---|---|
| `rx`, 44 packets merged | 3,357 | 1,323 | **157** |
| `tx`, the same | 1,242 | 588 | **167** |
| `rx`, 64 bytes | 1,299 | 1,172 | **555** |
| `tx`, the same | 530 | 661 | **447** |

**Step 2 first made a typical server dearer:** 14.8 and 14.3 µs a packet in the programs, against 13.0 and 11.9, with a quarter of the packets held. The hub tries a filter for each `rx` queue, and filters of one priority run newest first.
We took that for the cause, since long queues now have higher numbers. Each filter now has its own priority, so the first queue's comes first. That was not timed by itself.

## What is left

- A filler costs about 2.5 µs at `rx`, since it passes the hub twice. Frames of 3 to 15 packets fill the room with too many frames for a short queue, so their spells still take up to 270 fillers. A third size would halve that.
- To begin a spell takes 45 to 125 µs, for about seven plugs. There can be only five sizes of plug, since the size table must cover 64 KiB in cells of 4 bytes.
- Chains that share trains now hold about 140 frames at most, where they held 240.
- A CPU that joins a queue, and stalls just as the owner fills it, could always make it drop a frame. The stall must now last some 50 µs and not 600, and end within the same few microseconds. It was not seen, and the check on held frames would notice it.
