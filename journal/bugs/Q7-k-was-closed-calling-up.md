# Q7: K78 was closed by calling up to 2 wake-ups in 256, and any turn over a third of max_delay, a stall

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** The fix was never measured on the real programs.

**Plan,** which is untried. Measure the inline tagger's added delay on the real programs, and leave room for the worst recent wake-up on chains that are fast enough to afford it.

**Test.** None in this repository fails for it yet.
