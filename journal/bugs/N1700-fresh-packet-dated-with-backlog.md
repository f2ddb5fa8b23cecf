# N1700: a packet that came as an inline tagger's stall ended was dated with the backlog

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with a new rule of the live check, `block_misdated`. No release has it.

**How it showed.** A block's `last_time` was up to 17 ms before its last packet was sent. In the test it is 6 s.

**Cause.** A backlog is logged at one time, and its blocks show the longest and the shortest wait of that time. Waits of under 10 ms were left out.

**Fix.** Just after a stall, every packet's wait counts.

**Test.** `EntryTapTest.N1700_APacketThatCameAsAStallEndedIsNotDatedWithTheBacklog`.
