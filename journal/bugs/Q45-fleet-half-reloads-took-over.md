# Q45: In the fleet half of the reloads took over 26 s, one 147 s, and one machine's never ended; `up` obeys no signal for up to a minute (fleet-with-faults.md, trying-upgrades.md)

Status: open
Class: CRASH

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Reload a machine's nodes side by side, give each step a deadline that is logged, and let `up` obey signals meanwhile.

**Test.** None in this repository fails for it yet.
