# N381: a stock firewall's `reject` of a merged frame read `inject`

Status: fixed

**Found by.** A tester (a model).

**How it showed.** With IPv6 TCP at an MSS of 1,000, or UDP segments of 200 bytes, the ICMP error read `inject`.

**Cause.** Linux quotes the merged frame. The witness holds its segments, and wanted only zeros past the end of the first.

**Fix.** A quote may run on into the connection's next packets that are inside, in order. So it holds only bytes that its receiver sent on that connection.

**Test.** `tests/bugs/kernel/rejected_merged_frame_accused.py`, `Errors.AQuoteOfAMergedFrameRunsIntoItsNextSegments` and
`Errors.AQuoteHoldsNoOtherConnectionsBytes`.

**Cost.** None.
