# N704: after a new key, a keepalive with a quick queue is told as dropped

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A keepalive of 20 a second overtook other packets by 200 ms, and the key was rotated. As the stream ended, the link was told of 2 to 8 drops.

**Cause.** Just after blindness, a copy that comes early may be an unlogged one. So the stream was set in step with the other packets, which ended its excuse, and it was short of its last copies.
Until then the logs are those of a link with one queue.

**Fix.** A stream that met blindness could already end with extra copies, in step or not. Now it may also be short of those that nothing had overtaken when its last copy was sent. That holds only if its
copies have overlapped ever since, so that its blocks are `identical_copies` anyway.

Excusing every copy of the last 400 ms left 5 more deeds untold in 3,000 stories, since a dense stream hands each loss down to its end. So a stream of over 130 a second has no such excuse, and can still be accused
([N475](N475-slow-keepalive-accused.md)).

**Test.** `StreamTiming.ANewKeyAccusesNoQuickStream`. `StreamTiming.ADropOfTheLastCopiesIsTold` shows that neither a link's own queues nor a new verifier give this excuse.

**Cost.** In such a stream, a drop of the last copies is not told. Nor is one that was handed down to them.
