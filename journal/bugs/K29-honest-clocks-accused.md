# K29: `verify` accused a mirror port, a forward clock step among identical packets, and a file that was both out of order and stepped

Status: fixed

**Found by.** It was a stated limit of release 9bb1a7a.

**How it showed.** The first read as a replay, the second as a drop, and the third as mass tampering.

**Cause.** Among identical packets only the count tells a step from a drop, and it is known only at the file's end. Copies voted for each other before that. A file is either sorted whole or not at all.

**Fix.** A capture that holds nearly every packet twice on one interface is folded, with a warning, and is `not_captured`. Where only copies could vote, the aligner reads both sides to their ends and counts. Letting copies abstain would have done the same through the existing search, but that search is quadratic for each drop. A file whose time falls both where its packets go back and where they go on is refused. Sorting between its steps was thought through and not built: each joined part needs its own offsets, which would be guessed from the packets that are being judged.

**Test.** In `Unalike`: `AMirrorPortCopiesBothDirections`, `AClockStepAmongManyIdenticalPacketsIsNoDrop` and `AFileThatIsOutOfOrderAndSteppedIsRefused`.

**Cost.** A link that doubles all traffic is now unknown, and not `inject`. A drop in a stream of nothing but copies makes `verify` hold up to a million packets. With more than that still to come, a step among them is taken for a drop, as the manual says.
