# N474: a link that lets a keepalive overtake other connections is accused of injecting it

Status: fixed

**Found by.** A tester (a model). It was there before, and the fix of [N470](N470-sums-add-up-out-of-step.md) made it certain.

**How it showed.** A keepalive of 20 a second passed a link at once, and other packets took 200 ms. With no fault, the link was told of 3 or 4 injections.

**Cause.** Copies are kept in step with the other packets. So each took a later one's arrival, and the first arrivals were left over for longer than the 4 s wait.
Reading mixed runs in full was the first suspect, but turning it off changed nothing. N470's rule that a left-over copy is no altered one had removed a chance escape.

**Fix.** A stream's first copy can have no earlier one's arrival. If it overtakes other packets, the hop notes the stream as quick (`QuickStreams`), and matches its copies by their
own order and times for as long as they overtake. That is not done for 3 s after blindness, when an unlogged copy may have come first. So a stream that begins then, or that
gets its quick queue later, or outlives its verifier, is still kept in step and may be accused: see [N475](N475-slow-keepalive-accused.md) and [N703](N703-queue-fills-beside-keepalive.md).
[N704](N704-new-key-accuses-quick-keepalive.md) is one that meets a new key.

**Test.** `Keepalives.MayOvertakeOtherConnections`, which also has a drop and a replay in such a stream told, and `tests/bugs/verdicts/two_queues_accused.py`.

**Cost.** In a quick stream a deed may be told only when the stream pauses, as in a lone one.
