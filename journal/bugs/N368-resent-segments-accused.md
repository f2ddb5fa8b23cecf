# N368: an honest normalizer was accused when it cut resent TCP segments that overlap

Status: fixed

**Found by.** A developer (a model), in a unit test, on a lead that blamed the fix of N158.

**How it showed.** Two segments with the same bytes and other acknowledgements were inside at once. After the pieces of one, the other was accused.
With equal acknowledgements nothing went wrong, so N158's rule was not the cause.

**Cause.** A piece was charged to whichever segment had its bytes. That used up the other segment, and with it the header that the rest needed.

**Fix.** A piece is charged first to a segment with its acknowledgement and window.

**Test.** `Pieces.ResentSegmentsThatOverlapMayBeCutInAnyOrder`. We did not run it on the real programs.

**Cost.** Up to 8 more looks for each part of a joined segment that has another header. Not measured.
