# N703: a link whose other queue fills under a running keepalive is accused of injecting it

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A keepalive of 50 a second had a link's quick queue, and the other queue filled to 200 ms over 2 s. With no fault, the link was told of injections.

Another tester (a model) needed no change of the queues. A hop passed a keepalive of 50 or 100 a second at once, and 10 other packets a second after 30 ms. On 5 to 7 chains of 10, the hop was told
of 1 to 3 injections. Numbered keepalives pass. Probably the first copy had no packet to overtake.

**Cause.** Only a stream's first copy can show that it may overtake ([N474](N474-quick-keepalive-accused.md)). This one is kept in step with packets that fall further and further behind.

**Earlier attempts.** None. One was built and taken out again. A copy that took a replay's arrival would seem quicker than its stream had been, so one that was no quicker was let overtake.
Each hop remembered the least time that each recent packet took to the exit.

At first this called streams quick on hops with one queue. Copies that had slipped out of step set the usual time, and so did a first copy with an old arrival. So that time was taken from
up to 1.2 s before, left out a first copy, and was unknown for a stream that could slip within 5 ms. Both tests below then passed, but it had three faults.

1. With the rule tried for [N701](N701-quick-stream-hides-drop.md), honest traffic got a false `drop` in `MixedTroublesWithCopies.NoFalseAlarm/1` (seed 26). That passes with either rule off.
   N701's rule later failed alone as well. This one has not been through the whole suite without it.
2. A link could give a stream a lead at any time, and not only as it begins, and so hide a held copy ([N706](N706-lead-hides-held-copy.md)).
3. It still accused a stream of over about 130 copies a second, one of 10 a second, one beside about 20 other packets a second, and one whose queue filled just after blindness.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). No stream is kept in step with other packets.

**Test.** `StreamTiming.N703_*` and `tests/bugs/verdicts/queue_builds_under_keepalive.py`.
