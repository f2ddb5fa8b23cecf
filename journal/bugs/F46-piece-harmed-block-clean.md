# F46: a link dropped or altered the first piece of a packet that `normalize` had cut, and the block was clean

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** The finding was a stray, or lay in whichever block was leaving the chain then.

**Cause.** A packet was rebuilt from its last piece. The others were the function's own packets to the verifier, and were placed by their time and
their own connection.

**Fix.** A piece's tie gives the digest of the packet that it is of. If the piece goes missing further down, that packet takes on its record, and so
gives it its home. We weighed marking the block as unknown whenever a piece is missing, but a piece that is only late or blocked by policy would then
cost coverage.

**Test.** `HarmedPieces.EachIsToldInTheBlockOfThePacketThatItWasCutFrom`, and `SeededPermissions`, in which 8 of 1,200 stories had such a clean block
before. The tester's script passes.

**Cost.** The tap protocol: 7 more bytes for each piece but the last.

**Review.** The first fix left capture files alone, where a piece was still placed by its connection and its time. A reviewer (a model) tried a block's
first packet, found the loss told in the block before, and opened this again. `verify` now logs the same ties as a witness.
`CaptureTest.ALostPieceOfABlocksFirstPacketIsToldInThatBlock` is the reviewer's test.
