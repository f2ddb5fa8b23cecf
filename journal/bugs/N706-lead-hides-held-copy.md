# N706: a link that lets a keepalive overtake by more than its period can hold one of its packets for long with no finding

Status: limit

**Found by.** A developer (a model), with seeded stories, while trying to mend [N701](N701-quick-stream-hides-drop.md).

**How it showed.** A keepalive of 20 a second led the other packets by 200 ms. One copy was dropped and replayed 10 s later, and there was no finding. The blocks were `identical_copies`.
A drop with no replay is told when the stream pauses.

**Cause.** The logs are those of a quick queue that took 50 ms longer for those 10 s, and was still ahead of the other one. So either this goes untold or that link is accused.

Stories also showed it for a smaller lead at 4 copies a second, and with one queue at 100 a second. There the debt passes down a stream that is not known to be quick. That is no such tie.

**Fix.** None for the first. For the others, the rule of N701's attempt was applied to all streams, and accused honest links that hold copies.

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** We hold that this is a limit. Give each exit during the hold to the copy before its own.
Every copy has then left within one period, 50 ms, and the held one's arrival makes the count balance. An honest link may delay one connection by that much, so it would leave the same logs. None of those blocks is vouched for.
Checked by a reviewer (a model) that did not write it.

**Test.** `StreamTiming.Open_N706_AStreamThatLeadsByOverItsPeriodHidesNoDrop`.

**Cost.** None.

The proof was checked by a reviewer (a model) that did not write it.
