# Q18: At the start or end of a count, a deed is taken for one that the same hop did within 0.3 s, and goes untold; at a function that may drop, N7650's lost extra packet is still left out (counting.md, N5406)

Status: open
Class: CLEAN

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. List names, and not counts with rough times, for what was told ahead at a seam.

**Test.** None in this repository fails for it yet.
