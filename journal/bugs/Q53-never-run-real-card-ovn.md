# Q53: Never run: a real card, OVN in the kernel, two real releases together, or a real pause of a machine

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** The outside check had no counted chain, no flood on the tampered chain and nothing of promises 9 (delay) and 10.

**Plan,** which is untried. Run the pilot on a real card, on OVN's kernel datapath and between two real builds, and add promise 10 and the inline restart to the outside check.

It is also known as K54, K110.

**Test.** None in this repository fails for it yet.
