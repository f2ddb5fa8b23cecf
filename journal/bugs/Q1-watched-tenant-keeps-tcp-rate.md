# Q1: A watched tenant keeps 54 to 74% of its TCP rate (brief: 80%), a lone chain's round trip grows by 2.2 ms (brief: 0.5), holds draw 14 times the needless retransmissions, and a typical server now holds 9 to 11% of its packets, from 3 to 4

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. The title's figures are that report's, and not our own runs.

**Cause and state,** by a developer (a model), on the real programs. [The entry](../thrifty-macs.md) has the runs.

| | Target | Now | What stands in the way |
|---|---|---|---|
| Lone TCP: its rate | 80% | 75% at the median, from 71; within the noise | With no holds at all it keeps 79%, for the copies into the rings. |
| Its packets that are clean | 99% | 100% in 38 transfers of 45 | A reader is stopped while its large ring is made. Three cures lost. |
| Lone UDP flood: its rate | 90% | 93% at the median | |
| Its packets that are clean | 99% | 100% in five runs of six; 78 and 94% on crowded cores | A queue that never empties hides every spell. |
| A lone chain's round trip at p99 | +0.5 ms | +0.33 over 15 s; +0.7 to 3.2 over its first 3 s | A quiet chain's plan holds the first 16 to 36 ms of a surge. |

A bulk chain now sends only the bits that reports ask for, and holds about half as many packets. Needless retransmissions were not counted again.

**On 32 otherwise idle cores it looks worse than 0.7.0.** In three alternating runs of 3 s, a lone TCP stream kept 71, 84 and 73% of its rate with 144d76e4, and **59, 60 and 71%** with be67e71f, all clean. A UDP flood kept 71, 77 and 121%, against 113, 59 and 97, so these short runs differ widely.
It was 94, 48 and 100% clean, against 66, 100 and 98. DNS gained 2.3, 0.03 and 2.1 ms at p99, against 2.5, 3.7 and 0.5. None of that is traced.

**Test.** `SenderTest.Q1_*` for that. `SenderTest.Open_Q1_*` shows the start of a surge, and is expected to fail. The rest is speed, which `lab/netns/speed.sh` measures.
