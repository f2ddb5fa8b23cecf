# N370: in capture files, the loss of one of several identical packets in a stall can be told of another copy's block, and its own be called intact

Status: open

**Found by.** A developer (a model), with random traffic on the real programs, while fixing N267. It is older than that fix.

**How it showed.** The drop is found, and `verify` exits 1. But the dropped copy's own block was vouched for in 17 of 100 runs with a stall, and 9 of 100 with 25 ms of jitter.
A copy that goes round a function, and so comes early, does the same in 2 of 100. N424 shows it with no stall.

**Cause.** The aligner must give each copy one place. Where the clock cannot choose, it guesses, and the verifier takes the guess for a time.

**Fix.** None; there was no time to try. Each block that holds a copy between the two nearest packets that have none should be of unknown contents, if the clock moved there and a copy is missing.

**Test.** `Keepalives.Open_N370_ADropInAStallLeavesItsBlockUnvouched`.

**Cost.** None.
