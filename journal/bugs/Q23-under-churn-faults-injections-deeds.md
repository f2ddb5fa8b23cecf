# Q23: Under churn and faults, 3 injections of 1,692 deeds were neither told with their ports nor in a time of unknown contents

Status: open
Class: CLEAN

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Never matched (trying-ports.md).

**Plan,** which is untried. Repeat that churn with each injection matched to a finding by its time and place, and keep the verdicts.

**Test.** None in this repository fails for it yet.
