# Keeping an old kernel's softirqs running

Before Linux 6.5, a CPU whose `ksoftirqd` has been woken receives nothing until that thread runs. A spell's end may wake it, and a flood that outranks it then overflows the backlog.
[N1391](bugs/N1391-local-flood-on-old-kernels.md) has the figures, and the proof for what is left.

| Option | Outcome |
|---|---|
| A release that leaves no work pending | There is none. A frame for a veth raises another softirq, and the pass ends there if any task wants the CPU. |
| A timer that drains the backlog | It only raises a softirq, which waits for the same thread. |
| Let the flood's own frames do it | Only at `tx`. At a veth's `rx` they are dropped before any hook. |
| Make `ksoftirqd` real-time | Rejected before: any flood would then starve the CPU's tasks. |
| **Keep a tasklet pending** | Chosen. |

**The earlier proof had missed a line.** `ksoftirqd_running` is false while a tasklet is pending, and then every pending softirq runs, as from 6.5. An `ifb` device has a tasklet pending while it has a frame.
So a copy of a frame, the *prod*, goes round through one. It starts when anything leaves a queue, or a chain's frame finds `ksoftirqd` waiting. It ends when that thread is asleep, or is running it and is not about to be preempted, and no network work of the release is left.

- An `ifb` gives a frame back with a flag that disarms the next tc action, and on 6.1 only such an action can feed it. A macvlan device in the loop uses the flag up.
- To circulate until `ksoftirqd` ends it would need no knowledge of that thread, but would wake it at every spell. The program finds the thread, and the CPU's pending work, by their distance from the run queue in the kernel's types.
- The rule that no spell begins on an outranked CPU stays, since it keeps the moments that are left rare.

**Cost,** only before 6.5: two devices, one read for each frame, and a lap or so for each release. While `ksoftirqd` is kept waiting, each run of softirqs makes up to ten laps.
Under emulation, floods at nice -20 with spells of 3 ms took 89 to 152 ms at `rx` against 54 to 138 before, and 64 to 106 against 45 to 87 at `tx`. Those runs were not in turns, on a machine whose load varied, and no real hardware was measured.

**A wrong guess:** we expected nice -20 to show the remainder. With spells of 3 ms it lost nothing in 40 floods of the old code. A real-time sender shows it, and loses one flood in four with no ChainWitness at all.
