# Q42: Replicas that apply one tick on different sides of the upgrade can still expire different verdicts and differ for good (left of N6600)

Status: open
Class: WRONG

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Have each group agree on a snapshot, or compare a hash of its rows, at the first tick after an upgrade from 0.6.0.

**Test.** None in this repository fails for it yet.
