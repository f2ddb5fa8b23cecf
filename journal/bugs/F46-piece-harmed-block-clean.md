# F46: on capture files, the loss of the first piece of a block's first packet is told in the block before, not in its own

Status: open

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** The finding was a stray, or lay in whichever block was leaving the chain then.

**Cause.** A packet was rebuilt from its last piece. The others were the function's own packets to the verifier, and were placed by their time and
their own connection.

**Fix.** A piece's tie gives the digest of the packet that it is of. If the piece goes missing further down, that packet takes on its record, and so
gives it its home. We weighed marking the block as unknown whenever a piece is missing, but a piece that is only late or blocked by policy would then
cost coverage.

**Test.** `HarmedPieces.EachIsToldInTheBlockOfThePacketThatItWasCutFrom`, and `SeededPermissions`, in which 8 of 1,200 stories had such a clean block
before. The tester's script passes.

**Cost.** The tap protocol: 7 more bytes for each piece but the last. On capture files a piece is still placed by its packet's connection and its
time. `CaptureTest.ALostFirstPieceIsToldInItsPacketsBlock` shows that to be right in the plain case; one at a block's end was not tried.

**Review.** A reviewer (a model) tried a block's end, and opened this again. The live system is mended.
`CaptureTest.Open_F46_ALostPieceOfABlocksFirstPacketIsToldInThatBlock` shows what is left: the finding is told, but only the block before is
`tampered`.
