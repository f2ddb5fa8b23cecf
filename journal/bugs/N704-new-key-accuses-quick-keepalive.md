# N704: after a new key, a keepalive with a quick queue is told as dropped

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A keepalive of 20 a second overtook other packets by 200 ms, and the key was rotated. As the stream ended, the link was told of 2 to 8 drops.

**Cause.** Just after blindness, a copy that comes early may be an unlogged one. So the stream was set in step with the other packets, which ended its excuse, and it was short of its last copies.
Until then the logs are those of a link with one queue.

**Earlier attempts.** None. One was built and undone. A stream that had met blindness, in step or not, could be short of the copies that nothing had overtaken when its last copy was sent, if its copies had overlapped ever since.
Excusing every copy of the last 400 ms left 5 more deeds untold in 3,000 stories, since a dense stream hands each loss down to its end. So streams of over 130 a second had no such excuse.

That cleared the honest link in six stories of six. But the excuse never lapsed, and a link could hide drops in a running stream of 50 a second, 15 s after a new key ([N707](N707-old-key-change-excuses-drops.md)).
That is worse than this bug. No narrower rule was tried.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). No stream is kept in step with other packets.

**Test.** `StreamTiming.N704_*`.
