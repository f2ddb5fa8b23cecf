# Q52: Five of 91,000 seeds had a grave violation, and only 22,000 ran after the last fix

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** The tests of N7101, N7103, N6300 and U13 are seeds that any change of messages moves.

**Plan,** which is untried. Run 100,000 fresh seeds on the final code with more heavy chains, and turn each seed that a fix depends on into a played story.

It is also known as K106.

**Test.** None in this repository fails for it yet.
