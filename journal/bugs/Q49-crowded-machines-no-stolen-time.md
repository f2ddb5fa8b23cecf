# Q49: Crowded machines with no stolen time fell from 95% to 62% covered, chains that cross machines had 29%, and the brief's own placement has one run, of 94.8%

Status: open
Class: CAUTIOUS

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Not traced (fleet-with-faults.md, reference-placement.md).

**Plan,** which is untried. Run one crowded machine and the reference placement with both builds in turn, with and without crossing chains.

**Test.** None in this repository fails for it yet.
