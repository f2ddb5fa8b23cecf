# K49: After a replay, `tap_blind` strays may count packets that are also in blocks

Status: fixed

**Found by.** The project's own documents.

**How it showed.** The tagger restarts while the verifier is away: 7,891 packets were counted, of 7,000.

**Cause.** The replay reads the other taps from before the mark. With the tagger's log gone, it cannot tell which of those packets are in
blocks that have verdicts. No finding comes of it.

**Fix.** The mark says when the first block with no verdict began, and every block with one ended within 1.5 s of that. Packets up to then still
get their strays, but are not counted. The open-ended record stands for them, as it does for the blocks that were open. An exact count would need each open
block's connection in the mark.

**Test.** `LostLog.OfTheTaggerHasNoPacketCountedTwiceByANewOwner`.

**Cost.** Up to 1.6 s of packets are in no verdict's count. The mark's time is on the wall clock, so if that steps during the outage as well, the count can be out by the step.
