# N1620: under bulk TCP, a receive backlog reads as frames that got past the tap

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), in runs of `lab/netns/speed.sh`. Taps said that frames get past their program at two `rx` points on veths, and that time read `tap_blind`. With 16 streams it came within a second.

**Cause.** A veth counts a frame as it puts it in a CPU's backlog, and the `rx` hook runs as it is taken out. The audit believed any surplus that lasted 500 ms, and a busy CPU's backlog is never empty.

**Fix.** A surplus at `rx` is a backlog if it falls, and if nothing has stood before the program since the counts last agreed. A received frame meets XDP, then tcx, then the filters, so the audit asks about those three,
and only while it has a surplus. Something that came and went between two samples shows in tcx's revision, or in Linux's news of the interface.
Behind another's program or filter, a backlog and a bypass give the same counts, so that time still reads `tap_blind`.

| Option | Why not |
|---|---|
| Call the time watched whenever the surplus falls | A true bypass smaller than the backlog would be found only when that empties. Its frames would by then be told as drops. |
| Wait while the surplus rises and falls | Verdicts would stop for as long as the transfer lasts. |
| Sample a hook in doubt every millisecond | It cannot mend a backlog that is never empty. |
| Count frames as they leave the backlog, ahead of all hooks | It would be exact behind others' programs too. But it needs a program on a tracepoint, which every frame of the host would pay for. |

Our first guess, that frames in flight were written off as lost, had no support in the samples.

**Test.** `BalanceTest.N1620_ABacklogThatNeverEmptiesIsNoBypass`, and the two after it. One run of 16 streams after the fix had no report, but nor had the old build's turn in that run.
