# Q54: Deferred saves have met no really full disk, torn write or kill in a released store's first 5 s, and three scripts about full disks and backups break before they show anything

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** It is the likeliest place for an unknown loss.

**Plan,** which is untried. Run CrashingLedger's faults on a small real file system that fills and tears writes, and mend the three scripts so that they reach their cases.

**Test.** None in this repository fails for it yet.
