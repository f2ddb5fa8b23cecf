# N266: in capture files, a NAT can be accused if its two sides merge TCP differently, and resent bytes are inside it twice

Status: open

**Found by.** A developer (a model), with a tester's random traffic, while fixing N264.

**How it showed.** As `modify` and `drop`, in 4 of 387 runs.

**Cause.** A tie takes the share that begins nearest, which may be the resent segment's.

**Fix.** In part. A share under another acknowledgement, and one that would be a whole packet with another header, are now passed over first. That left 1 run of 173. What is left is a piece that is taken for the start of a longer, resent frame, which then leaves whole. The first guess, that the function seemed to hold too much future traffic, changed nothing.

**Test.** `BeforeANat.BytesAreInsideTwiceUnderOtherAcknowledgements` and `APieceIsLikeASegmentThatWasSentAgain` failed before. `Open_N266_APieceIsLikeTheStartOfAFrameThatWasSentAgain` shows what is left.

**Cost.** A second search for a piece whose header was edited.
