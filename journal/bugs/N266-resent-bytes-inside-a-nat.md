# N266: in capture files, a NAT or the link after it can be accused if its two sides merge TCP differently, and resent bytes without IPv4 ids are inside it twice

Status: fixed

**Found by.** A developer (a model), with a tester's random traffic, while fixing N264.

**How it showed.** As `modify` and `drop`, in 4 of 387 runs.

**Cause.** A tie takes the share that begins nearest, which may be the resent segment's.

**Fix.** A share under another acknowledgement, and one that would be a whole packet with another header, are passed over first. A piece then goes to the frame that its IPv4 id fits,
or else to one whose pieces have left as far as this. The first guess, that the function seemed to hold too much future traffic, changed nothing.

| 80 runs in which a fifth of the frames are sent again | Accused before | After that |
|---|---|---|
| With IPv4 ids | 38 | 0 |
| Without ids, as in IPv6 | 64 | 25 |

The rest had another cause. For the first frame, whose clock was not yet known, all that had been read was put inside the function, minutes of it. A piece was then tied to a whole segment
that was sent again later. The search now starts at the first packets, and 12 such recordings without ids give no finding. N461 is another way to the same state.

**Test.** In `BeforeANat`: `BytesAreInsideTwiceUnderOtherAcknowledgements`, `APieceIsLikeASegmentThatWasSentAgain`, and `APieceIsLikeTheStartOfAFrameThatWasSentAgain` with and without ids.
And `WithoutIdsManyFramesAreSentAgain`.

**Cost.** Up to three more searches for a piece, in capture files only.
