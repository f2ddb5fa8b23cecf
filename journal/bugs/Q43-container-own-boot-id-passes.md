# Q43: A container with its own boot id passes for another machine, so one machine bears out its own standstill, and an honest hop can be accused

Status: open
Class: WRONG

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** Not tried (test-reviews-last-wrong-answers.md).

**Plan,** which is untried. Name a machine by something that its containers share, such as the time of its kernel's boot.

**Test.** None in this repository fails for it yet.
