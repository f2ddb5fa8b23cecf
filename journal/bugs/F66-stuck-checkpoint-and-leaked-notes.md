# F66: An idle chain's checkpoint never moves through lapses, and notes on judged blocks leak

Status: fixed

**Found by.** A reviewer of the deciding (a model).

**How it showed.** In a rig the checkpoint stayed at run 4 for 300 s. Notes were made anew in 257 of 20,000 seeds (the reviewer's figures).

**Cause.** On an idle chain the cut's time was always near the present, and had to be 3 s after the last lapse. The notes were those of a
harmed packet's block, which has its verdict while its group may still get a copy: all 25 cases that were traced.

**Fix.** The cut's time is set back by 4 s if need be. A group does not write to a first block that has been judged. The reviewer also read
that findings of an unknown flow, or of a pool that the tagger did not list, were thrown away; they are now strays.

**Test.** `Streams.TheCheckpointOfAnIdleChainMovesThroughLapses`, which fails on the old code;
`LonePackets.LeaveNoNotesOnABlockThatHasItsVerdict` and `HomelessFindings`, which use new interfaces and were not run there.

**Cost.** None.
