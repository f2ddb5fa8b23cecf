# N370: in capture files, the loss of one of several identical packets in a stall can be told of another copy's block, and its own be called intact

Status: fixed

**Found by.** A developer (a model), with random traffic on the real programs, while fixing N267. It is older than that fix.

**How it showed.** The drop is found, and `verify` exits 1. But the dropped copy's own block was vouched for in 17 of 100 runs with a stall, and 9 of 100 with 25 ms of jitter.
A copy that goes round a function, and so comes early, does the same in 2 of 100. N424 shows it with no stall.

**Cause.** The aligner must give each copy one place. Where the clock cannot choose, it guesses, and the verifier takes the guess for a time.

**Fix.** The guess is no longer trusted. `Census` counts each packet's copies at every point, in batches. Only a packet that is like no other, and that reached the exit while all
captures kept time, parts two batches. `CopyGate` holds each verdict until its batches are counted. If one is short, long or spoilt, no block with a copy of it within 0.4 s of the batch is vouched for,
and the finding's range has them all.

The first form doubted all of a stream that nothing parts, and failed `Tampered.ADroppedIdenticalPacketIsToldOnceAndItsBlockIsInTheRange`. A sparse stream that kept time, and goes on past its gap, is now whole up to that gap.

In 1,200 random chains the earlier program vouched for 20 of 666 harmed blocks. This one vouched for none of 2,279 in 4,000 others.

**Test.** `Keepalives.ADropInAStallLeavesItsBlockUnvouched`, and `tests/bugs/captures/random_copies.py`.

**Cost.** Verdicts are printed at least 8,192 packets later, and those of an unbroken stream of copies only when it ends. After an error, none is printed from the first uncounted copy on.
More blocks around a harmed copy are unknown. With K10's mend, one run on a million packets at 200,000 a second, through one function, took 219 MB for 137, and 15.5 s of CPU for 12.8.
