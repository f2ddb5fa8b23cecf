# Q58: Four runs with wrong verdicts were closed by inference, since their details were lost: N3302, N5600, N6700 and one in slices.md

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Keep every bench's verdicts and deeds when it objects, and reopen the one that comes back.

It is also known as N1701, K87, N2964, U35, N1520, N1811, K23, U18, N1805, N1563, N5803.

**Test.** None in this repository fails for it yet.
