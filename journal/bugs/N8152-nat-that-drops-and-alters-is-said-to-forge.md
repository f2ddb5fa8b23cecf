# N8152: A NAT that drops in one connection and alters in another is also said to inject.

Status: fixed
Class: WRONG

**Found by.** CI, on the merged fixes: `Fixed_N5300_reloads_hide_deeds` had a sequel `inject` for a fifth of 205 changes, with no reload too. [V112](V112-nats-forgery-leaves-its-connection-clean.md)'s fix caused it, and no release had it.

**Cause.** Inside a NAT, a missing packet was told with the first extra one of any connection. So a drop took the altered form of its neighbour, and the neighbour was told as the drop.
0.7.0 did so too, and only named the wrong connections. V112's fix saw two connections in one change, and added a forgery.

**Fix** (`Teller::tell_alone_or_altered`). Two halves of one connection go together before it comes to a guess. A guess also waits until the hop has given up all packets that the extra one may be.

**What failed.** The first half alone left 17 to 24 of about 195: the drop was ready 20 ms before the altered packet counted as missing.
The wait then let a later packet take a guess's mate, and with it the proof of its deed, in 3 of the 3,000 histories of `Pieces.AreAllNeeded*`. So a half with no proof now waits for a pair that has two.

**Not chosen.** Letting the script pass over such sequels, which would have kept a false accusation.

**Cost.** A change whose connection the witness cannot tell waits as long as an injection does. In 1 of 30,000 such histories (seed 29035) the findings are still not as many as the deeds. 0.7.0 had none, and it was not traced.

**Test.** The script, unchanged, and `ANatThatDropsAndAlters.N8152_*`. The latter fails without the fix. No second tester has tried the fix. A second model read it, and found no defect, but that the wait for a proof has no deadline of its own.
