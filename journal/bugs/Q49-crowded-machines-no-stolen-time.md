# Q49: Crowded machines with no stolen time fell from 95% to 62% covered, chains that cross machines had 29%, and the brief's own placement has one run, of 94.8%

Status: open
Class: CAUTIOUS

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Not traced (fleet-with-faults.md, reference-placement.md).

**A likely cause** is [mended](../one-sweep-a-beat.md): taggers made hold devices in mid-run, each of which had all others list the machine's interfaces, and a slow listing cut their spells to two packets. On a full machine 20 quiet servers on four cores covered 43 to 92% before, and 99.7% in two runs with more devices. No crossing chain has been run since, so it stays open.

**Plan,** which is untried. Run one crowded machine and the reference placement with both builds in turn, with and without crossing chains.

**Test.** None in this repository fails for it yet.
