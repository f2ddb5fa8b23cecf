# N7403: after a handoff, a late packet is told as an injection or a change, with no `drop` among the alternatives

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in a run of 6,000 servers. On two starved machines the lab kept packets for seconds while verifiers were killed, and its checker rejected sequels of one chain on each.

**How it showed.** As a sequel: `inject 7 at dpi or modify at dpi`. The hop had really kept those packets, so no honest hop was accused and none was counted twice. But what it had done was not in the list.
In simulated time, a hop held 3,000 packets for 14 s while the verifier restarted, and 1,696 of them were told so.

**Cause.** A checkpoint has 32 KiB for old names and halves, and leaves out the oldest. The matching notes that it has forgotten some halves, which makes the packet a sequel. The hop's list of lost packets noted nothing. Only the newest names were left to add `drop`, so one verdict could have findings of both sorts.

Reading the code showed a second form. A forgotten packet that came out just as another of its connection was lost read as a plain `modify`.

**Wrong guesses.** Both machines had a chain that was only counted for a time, so we suspected `pair_with_counted`, and stories of counts showed nothing. A count leaves a gap, and a gap already adds `drop` for 30 s. It takes a core that resumes from a checkpoint, and more losses than that has room for.

**Fix.** A loss whose name a hop gives up is hidden, as by a gap. For 30 s after a hidden loss, a finding with an extra packet on that hop lists `drop`, be it an `inject` or a `modify`. No format changed.

**The price.** For 30 s after a gap, a real change on that hop now lists `drop` too, unless only its envelope was changed.

**Left.** We did not run the fleet again. The story gives the very lines that the fleet gave, but the fleet's logs do not show that those two chains had moved.
On one machine the checker also rejected sequels that did list `drop`, and called one finding told twice. This does not explain those; see [N7402](N7402-starved-lab-loses-track.md).

**Test.** `VeryLatePacket.N7403_*`. Both failed without the fix, and the second also with only its first half.
