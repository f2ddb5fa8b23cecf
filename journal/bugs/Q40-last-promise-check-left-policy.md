# Q40: The last promise check left a policy count one short, one packet in no block before a new key, and one planted fault that it did not notice

Status: open
Class: WRONG

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** None was traced (promise-check-of-0.7.0.md).

**Plan,** which is untried. Replay the kept records of those runs block by block, and pin the missed plant as a test of the check.

It is also known as N1952.

**Test.** None in this repository fails for it yet.
