# K31: After a tap's restart or a new key, a few deeds in an unbroken stream of identical packets can go without a finding, in blocks of unknown contents

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 8 of 20,000 simulated seeds (the project's figure), most of them slips or the audit's. In seeded stories, 75 of 6,000.

**Cause.** A stream that met a blind tap may be out of step by as many copies as are in the chain at once, and nothing shows when it is in
step again. So that many are excused at each hop, however much later, and as it ends 3 s worth of extra ones.

**Fix.** In part ([loose-streams.md](../loose-streams.md)). A copy that may have arrived unseen no longer takes a later one's arrival. That had made a
quick hop seem slow for good, so that an honest keepalive stayed `identical_copies` and a replay cancelled the shortfall. And the excuse ends once
other packets have shown the stream in step. It stays where none do: with no other traffic, on a hop of over 400 ms, after a lapse, and for extra
copies as the stream ends. In a lone dense stream no fix is possible, since one more copy may always have been lost in the blindness.

The fix of N330 left the 6,000 stories as they were, with 36 deeds not told. Three were looked at, and no fix was tried. In 3789 and 5129, with a copy each millisecond,
the runs' sums still add up when the stream is shifted, so the difference shows only as it ends, where it is excused. In 5293 the only trouble is a new verifier.
A hop of 1 s makes arrivals count as extra until they are paired, which marks the stream as troubled, so the replay gives it excuses.

**Test.** `Keepalives.Open_K31_ADeedLongAfterARestartIsTold`; `Keepalives.AReplayLongAfterANewKeyIsTold` for what is mended, which fails on the old code.

**Cost.** For 3 s after blindness, runs that hold a repeated packet are read in full, except in a flood. It also caused
[N330](N330-replay-excused-in-a-keepalive.md), now mended.
