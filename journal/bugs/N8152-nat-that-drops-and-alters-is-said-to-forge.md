# N8152: A NAT that drops in one connection and alters in another is also said to inject.

Status: fixed
Class: WRONG

**Found by.** CI, on the merged fixes: `Fixed_N5300_reloads_hide_deeds` had a sequel `inject` for a fifth of 205 changes, with no reload too. [V112](V112-nats-forgery-leaves-its-connection-clean.md)'s fix caused it, and no release had it.

**Cause.** Inside a NAT, a missing packet was told with the first extra one of any connection. So a drop took the altered form of its neighbour, and the neighbour was told as the drop.
0.7.0 did so too, and only named the wrong connections. V112's fix saw two connections in one change, and added a forgery.

**Fix** (`Teller::tell_alone_or_altered`). Two halves of one connection go together before it comes to a guess. A guess also waits until the hop has given up all packets that the extra one may be.

**What failed.** The first half alone left 17 to 24 of about 195: the drop was ready 20 ms before the altered packet counted as missing.
The wait then let a later packet take a guess's mate, and with it the proof of its deed, in 3 of the 3,000 histories of `Pieces.AreAllNeeded*`. To wait only for a pair that had two proofs left 1 of 30,000, since the pair's missing half may be yet to come, and that wait had no deadline.
So a half with no proof now waits, on any hop, for the proven extra halves of its connection that came out within 400 ms of its own limit. Their wait is bounded.

**Not chosen.** Letting the script pass over such sequels, which would have kept a false accusation.

**Cost.** A change whose connection the witness cannot tell waits as long as an injection does. In 7 of 400,000 such histories one deed is still told as a sequel, and not as a finding. Each of the 7 does so without this fix too, as did 8 of the first 200,000 that now pass.

**Test.** The script, unchanged, and `ANatThatDropsAndAlters.N8152_*`. The latter fails without the fix, and `Pieces.N8152_*` without the wait. No second tester has tried the fix.
