# N1701: two oddities of the live check are not traced

Status: open
Class: TEST

**Found by.** A developer (a model), in [16 runs](../live-check-on-more-cores.md). A reviewer (a model) asked for this entry. The class follows the developer's guesses, which are not shown.

- A paused witness died with no log line and no kernel fault. Others were ending processes on that machine. Two reruns did not repeat it, and the check now records the exit status.
- One count of policy drops did not fit. The check may have given a packet to the wrong block.
- The plain tagger was moved from `rx` to `tx`, since the check's own nftables hook kept it from holding. That changed a workload that had late verdicts. One is now at `rx` again.

Two more turned up while the carrier was built. The 298 of 300 drops that a test told with shorter holds are traced in [N1890](N1890-lapse-excuses-several-copies.md). And one starved `bench cluster` had a wrong verdict, whose record was lost.

**Test.** None can show them. Each happened once, in real time, and left no record.

**Read again,** by a model. The count of policy drops may be the check's fault that [N1952](N1952-live-check-and-keepalives.md) now describes, if it was too low and in a stream.
The dead witness and the wrong verdict left no record, and reading cannot trace them.
