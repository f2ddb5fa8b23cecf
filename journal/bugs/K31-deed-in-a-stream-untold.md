# K31: After a tap's restart or a new key, deeds in an unbroken stream of identical packets can go without a finding, about as many as it sends in 0.7 s plus the chain's delay, in blocks of unknown contents

Status: limit
Class: CLEAN

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 8 of 20,000 simulated seeds (the project's figure), most of them slips or the audit's. In seeded stories, 75 of 6,000.

**Cause.** A stream that met a blind tap may be out of step by as many copies as are in the chain at once, and nothing shows when it is in
step again. So that many are excused at each hop, however much later, and as it ends 3 s worth of extra ones.

**Fix.** In part ([loose-streams.md](../loose-streams.md)). A copy that may have arrived unseen no longer takes a later one's arrival. That had made a
quick hop seem slow for good, so that an honest keepalive stayed `identical_copies` and a replay cancelled the shortfall. And the excuse ends once
other packets have shown the stream in step. It stays where none do: with no other traffic, on a hop of over 400 ms, after a lapse, and for extra
copies as the stream ends. In a lone dense stream no fix is possible, since one more copy may always have been lost in the blindness.

All 36 stories that were left were then looked at, and three causes mended. The same page has the counts.

1. A dense stream could stay out of step by less than the 5 ms by which packets may be reordered. For 3 s after blindness the order is now taken as exact.
2. A tagger's restart excused copies at every hop, but only the first hop looked at its order again. Now all do, and any later run that is read in full counts too.
3. A replay was taken for a copy that had been lost in blindness many seconds before, though the stream had been seen in step since.

Most of what is left is a lone stream, a hop of over 400 ms, or an extra copy as the stream ends. Ending that last excuse told 4 more deeds in 12,000 stories and
accused one more honest hop, so it stays. In 5293 a hop of 1 s marks the stream as troubled for a replay, and no run there can show the order.

"A few" was wrong. A developer (a model) played 400 stories in which a link drops every 3rd to 30th copy after a witness's restart. Of 50,758 drops 3,956 were untold, in one story
all 214. Two causes were narrowed, which leaves 2,345, and about 130 at most in a stream of 200 a second.

4. Each copy that passed the blind tap cancelled a drop below it, up to 4 s later. It now stands for no copy that was sent over 1 s after it came.
5. Each copy that the blind tap missed was excused, and left an excuse for a later one too. In a lone stream the drops also raised their own limit, since they make the hop seem
   slow. Now only as many are excused as were in the chain during the blindness, and 400 ms worth more.

With no margins (1 s and 400 ms) only 911 were untold, and 6,000 keepalive stories had no new wrong answer. But 8 of about 200 honest stories of
`MixedTroublesWithCopies.NoFalseAlarmWithRestarts` were then accused: among reordered packets the hops' choices slip by a run or more. The margins were chosen on those 8. Of over 160 fresh seeds one was accused, as it is without the change.

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** Part of it is a limit. A drop in an unbroken stream has the logs of a queue
that is one period longer, and a replay those of one that is a period shorter. After a gap nothing says how many copies the hop holds, so a replay also has the logs of an unlogged copy.
Each stays within an honest hop's limits, so telling it would accuse an honest hop. The blocks are of unknown contents.
A reviewer (a model) did not accept this for the seven seeds of the test. Nobody has shown that their logs cannot show the stream drained, and 5163 was told until a witness's times got 2 ms more error.

Four of the seven are now told. The other three were traced:

- **1177** is the limit. A tap refused two copies of a lone keepalive, and its count is only an upper bound. Had it refused one, and the link since held each copy for one period, the logs would be those of the later replay.
- **371 and 5163** were not. The exit restarted within 36 s of a new key, and the early renaming made a gap at every point. Without that gap the two hops' counts would have been exact.

**Test.** `StreamTiming.K31_ARestartBesideAHopExcusesNoLaterReplay` now passes.

**Proof of the limit.** Copies have one digest, so logs show only how many entered and left a hop, and when. After a gap the number inside is unknown by as many as the gap can have missed.
A replay then has the logs of an unlogged copy that the hop held for one period, and a drop those of a queue that is one period longer. Both are within an honest hop's limits, so a finding would accuse one.
The stream's blocks are of unknown contents until other packets or a pause show it drained. Of the seven seeds only 1177 is left, and is of this kind.

**Test.** `Keepalives.K31_*`: six seeds are told, and the seventh is neither accused nor vouched for.

**Review of the proof,** by a second model. Accepted, for a stream that no pause and no other packet shows drained, which is what the requirements list.
The proof does not fix the 400 ms and 1 s of margin. Those were chosen on honest stories that were accused without them, and what they excuse is never vouched for.
