# Q22: If a chain's taps share the machine that leads the ledger, a handoff can leave true drops untold: 32 of 1,000 runs (price of N5405 and N4663)

Status: open
Class: CLEAN

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Let an heir wait a moment for a replica whose clock the note has, before it doubts the backlog.

**Test.** None in this repository fails for it yet.
