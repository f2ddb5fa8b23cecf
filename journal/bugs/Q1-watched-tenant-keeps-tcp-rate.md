# Q1: A watched tenant keeps 54 to 74% of its TCP rate (brief: 80%), a lone chain's round trip grows by 2.2 ms (brief: 0.5), holds draw 14 times the needless retransmissions, and a typical server now holds 9 to 11% of its packets, from 3 to 4

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** No entry (the-tenants-targets.md).

**Plan,** which is untried. Bisect 86f753ec..c134ef7f for the extra holds, never let a bulk chain carry while another can, begin a lone chain with 0.32 ms holds, and keep a busy ring within a few MiB.

**Test.** None in this repository fails for it yet.
