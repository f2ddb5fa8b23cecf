# K29: `verify` accuses a forward clock step among over 4,096 identical packets, and a file that is both out of order and stepped

Status: open

**Found by.** It was a stated limit of release 9bb1a7a.

**How it showed.** The first reads as a drop, and the second as mass tampering. A mirror port that copies both
directions read as a replay.

**Cause.** Among identical packets only the count tells a step from a drop, and it is known only at the file's end. A
file is either sorted whole or not at all.

**Fix.** Mended: a capture that holds nearly every packet twice on one interface is folded, with a warning, and is
`not_captured`. Not tried: giving the aligner the survey's count of each repeated packet, and sorting between steps.

**Test.** `Unalike.AMirrorPortCopiesBothDirections`. Expected to fail: the two `Unalike.Open_K29_` tests.

**Cost.** A link that doubles all traffic is now unknown, and not `inject`.
