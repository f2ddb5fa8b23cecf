# A ring without a lock

## Problem

Every record went into one BPF ring buffer. That takes a lock which all CPUs share, and reserves only constant sizes, so the program had twelve copies of its inner part, three times over. A frame could take twice its size.
Its 32 MiB last 13 ms at a witness of 10 Gbit/s, but 256 MiB on every server would be waste. An earlier prototype, not ours, took 557 ns a packet in a flood with that ring and 242 with one for each CPU.

## Options

| | Why not |
|---|---|
| A ring for each CPU | One stream lands on one CPU, so each needs the full size: 2 GiB for 32 MiB on 64 CPUs. |
| Small ones, and the shared ring for the rest | A typical server would fill 128 KiB, and wake its reader, 200 times a second. |
| A pool of equal chunks | A chunk must hold a BIG TCP frame of 512 KiB, and every idle CPU keeps one. |
| **One ring, of which each CPU takes an extent at a time** | Chosen. Fill, shares and losses mean what they did. |

Only the last was built. The others were rejected by arithmetic.

## Why it is safe

A CPU takes an extent by compare-and-swap on the head, and fills it with plain stores. The reader must get extents back from CPUs that have gone idle, and a CPU may be held up anywhere.

- A writer raises its own count with a locked add, and then reads the head. The reader flips the head's turn with a locked XOR, and then reads the counts. So either the writer sees the flip and takes a new extent, or the reader waits for it.
- One bit of turn is enough. It flips back only after all that it closed has been given back, and a writer also checks that its extent ends past the tail.
- Our first draft read the head, and then stored "closed before here". A reader that is preempted between the two lets an old extent take records later than those in a new one, which would bring [N1520](bugs/N1520-late-clock-reading-beside-a-fork.md) back. The turn must be in the head's own word.
- Within one closing, records are merged by time, and none is raised. A frame is written at one point before it reaches the next, so it enters before it leaves.

## Growing

The head has a second bit, which says which of two memories new extents are in. It flips with the turn, so no record is lost or copied. The large memory is made on another thread when the small one has been filled in 250 ms,
and freed five minutes after the last such lap. A paused reader grows nothing. The first tenth of a second of bulk traffic still has only the small one; on our virtual machine, fresh pages made that 0.6 s.

A link's speed would have been a simpler sign, but every veth says 10 Gbit/s.

## What it gained

Less than we expected, with one sender: 20% of a merged segment's or a train's sending, and nothing that we could measure for single packets ([the table](cheaper-points.md)). We suppose that the old ring's last locked
instruction waited for the cold stores, and that Linux's next one now does, outside the time that is counted as the program's. Several senders at once were not timed.

Linux 6.1 refused the first version, since it takes no map key that lies in a global function's argument.
