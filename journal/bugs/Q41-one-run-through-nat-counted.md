# Q41: One run through nat counted 2.4 million no_evidence packets for about 0.9 million sent

Status: open
Class: WRONG

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Never explained (N1645).

**Plan,** which is untried. Have the benches object whenever verdicts count more packets than were sent, and repeat bulk TCP through nat.

**Test.** None in this repository fails for it yet.
