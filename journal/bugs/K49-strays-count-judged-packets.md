# K49: After a replay, `tap_blind` strays may count packets that are also in blocks

Status: open

**Found by.** The project's own documents.

**How it showed.** The tagger restarts while the verifier is away: 7,891 packets were counted, of 7,000.

**Cause.** The replay reads the other taps from before the mark. With the tagger's log gone, it cannot tell which of those packets are in
blocks that have verdicts. No finding comes of it.

**Fix.** Not tried, for lack of time.

**Test.** `Played.Open_K49_AReplayCountsNoPacketAsAStrayThatHasAVerdict`.

**Cost.** None yet.
