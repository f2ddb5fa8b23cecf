# N1620: under bulk TCP, a receive backlog reads as frames that got past the tap

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in runs of `lab/netns/speed.sh`. Taps said that frames get past their program at two `rx` points on veths, and that time read `tap_blind`.

**Likely cause.** A veth counts a frame as it puts it in a CPU's backlog, and the `rx` hook runs as it is taken out. The audit believes a surplus that lasts 500 ms, which is about 11 samples.
We printed every sample in five turns on three cores. At those hooks the surplus rose and fell, as in 3 2 6 4 3 1 7 2 5, and always came back to 0. No run was longer than those 9, so we did not see the report itself.
Our first guess, that frames in flight were written off as lost, had no support there.

| Option | Why not yet |
|---|---|
| Call the time watched whenever the surplus falls | A true bypass smaller than the backlog would be found only when that empties. Its frames would by then be told as drops. |
| Wait while the surplus rises and falls | Verdicts would stop for as long as the transfer lasts. |
| Sample a hook in doubt every millisecond | It is safe, and should mend a backlog that is sometimes empty, but not one that never is. We had no run to try it on. |
| Count frames as they leave the backlog, ahead of all hooks | It would be exact, and needs a program on a tracepoint. |

**Test.** `BalanceTest.Open_N1620_ABacklogThatNeverEmptiesIsNoBypass`.
