# Q57: Weaker than before: N6551's test passes on one round in five, N1391's no longer checks loss before 6.5, FloodMemory leaves out the tallies, and 120 capture cases now always draw one key

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Time the second CPU's stop in every round, check loss and order again before Linux 6.5, bound the count's memory, and sweep KEY_SEED.

**Test.** None in this repository fails for it yet.
