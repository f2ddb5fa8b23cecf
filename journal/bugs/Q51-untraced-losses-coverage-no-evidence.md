# Q51: Untraced losses of coverage: 2,688 no_evidence packets at a reload, 20 s of timing_noise at a reloaded tagger that was cut off, a quiet `bench cloud` run of 78%, and a tap_blind in 1 start of 50

Status: open
Class: CAUTIOUS

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Log the cause of each lapse and each refusal to hold, and rerun; suspect N7551 and N5403's rule first.

**Test.** None in this repository fails for it yet.
