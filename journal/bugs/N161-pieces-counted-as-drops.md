# N161: a cut packet whose pieces were all blocked counted as several policy drops

Status: fixed

**Found by.** A tester (a model), once. `9bb1a7a` counted one.

**How it showed.** A normalizer cut a packet in two, and a later firewall blocked both pieces. The block showed 2 policy drops.

**Cause.** Since [F46](F46-piece-harmed-block-clean.md) every missing piece is told in its packet's block, and each was counted there.

**Fix.** A piece is not counted if another record stands for its packet. Findings still count each harmed piece.

**Test.** `HarmedPieces.ThoseOfOnePacketAreOnePolicyDrop`. We did not run it on the real programs.

**Cost.** None.
