# N7602: On busy virtual machines, kernel taggers reordered 13 packets with no stall near a second.

Status: open
Class: HARM

**Found by.** A developer (a model), from the logs of a run of 6,000 servers on e3a18c4a. Its machines ran over 20 taggers each.

**How it showed.** Seven machines had `connection_reordered`, in eight chains. None of those packets was lost.

| Packets | Stolen CPU time, s | Longest time from source to first link, ms | Warnings that "a CPU stood still" |
|---|---|---|---|
| 2 | 112 | 143 | 1 |
| 1 | 98 | 133 | 1 |
| 1 | 160 | 83 | 1 |
| 2, in two chains | 30 | 124 | 2 |
| 2 | 41 | 61 | 1 |
| 4 | 40 | 65 | 1 |
| 1 | 258 | 346 | None. It had 178 of a saturated CPU, and a chain that is already unheld gives no second warning. |

**It is not [N7000](N7000-endless-stall-reorders.md).** That takes a frame that is a second late, or 16,384 parked ones. No frame was so late, and these chains had some hundreds of packets a second.

**Nor is it a reload.** Four of the seven warnings came 32 to 50 s before the first reload. The other three came from servers that logged no handover.

**What gives that warning.** Its words fit only N7000's case. These give it too:

1. A barrier cannot be added, or the tagger has no parking queue (`overtake`).
2. Linux runs a spell's queue on another CPU than its owner (`count_held_out`). That [was seen before](../no-cpu-waits.md#what-is-left), with no known cause.
3. A parked batch is split, and another CPU sends the rest (`let_go`).
4. A barrier cannot be put back, or its handover takes over 0.1 s (`put_back`).
5. A device that a barrier awaits is not running (`is_barred`).

The second and third need only a short stall, so they are the likeliest. A queue whose fence is lost is also taken to be through after 50 ms, with no warning. None of this is proven.

**Next.** Give each path its own count, and run many taggers on CPUs that are stopped for 50 to 150 ms at random. There is no test, since the path is not known.

**Since then.** Each path has its own count, in `chainwitness_tap_overtakings_total`. Three causes are mended that may have been this one: [V304](V304-short-stall-overtakes.md), [V301](V301-long-row-is-reordered.md), and the race for a connection's place in [Q8](Q8-busy-connection-stays-parked.md).
A fence that cannot be sent now distrusts its chain. `tests/bugs/plane/random_shapes.py --stalls` stops CPUs at random. The fleet's run was not repeated.
