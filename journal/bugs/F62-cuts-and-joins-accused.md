# F62: honest cuts and joins under `normalize` read as tampering

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** Fragments that small packets had overtaken, a queue of 400 segments, and a joined segment with the later part's acknowledgement
were all accused.

**Cause.** Searches looked 16 packets back and 256 either way, and accused what they missed. Every part of a joined segment had to have the
acknowledgement that the whole left with.

**Fix.** Searches go through indexes to the end, or else excuse the packet (F27). A joined segment, and each piece of one, may have the
acknowledgement and window of any one part.

**Test.** `Pieces.AnAnswerStaysRightHoweverManyPacketsOvertakeThem`, `Pieces.ALongQueueOfSegmentsMayBeOvertakenAndCut` and
`Pieces.AJoinedSegmentHasTheAcknowledgementAndWindowOfOnePart`. The tester's three scripts pass.

**Cost.** None known.
