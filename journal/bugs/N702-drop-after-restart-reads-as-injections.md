# N702: one keepalive that is lost just after a tagger's restart is told as up to 10 injections

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A link lost one copy of a keepalive of 100 a second, 0.2 s after the tagger's restart. As the stream ended, 7 or 13 s later, the link was accused of injections.

**Cause.** In so dense a stream the debt passes down: each run leaves one copy missing and one arrival over. A trace showed that. To judge by the first attempt below, the copies that entered while the
tagger was blind are then paired with those missing ones. So their real arrivals are left over, and handed on until the excuse has lapsed.

**Earlier attempts.** None. Three were tried, and each mended this bug and accused honest links.

1. An extra copy that may have entered unseen cancels no later missing one. The tester's script then had only drops told. But hops that reorder packets were accused, so that rule was given a margin of 1 s
   ([K31](K31-deed-in-a-stream-untold.md)). With it, 17 of 199 stories of this case still have an injection or a second finding.
2. An owed copy that has been overtaken takes no later one's arrival, so that no debt passes down. That made 16 more of 3,000 keepalive stories wrong ([N701](N701-quick-stream-hides-drop.md)).
3. A copy keeps its arrival whenever the copy before it has come. That made 4 more wrong, all where a link holds many copies for 300 ms.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). An exit in a gap's shadow takes no entry, so the stream may end with copies to spare.

**Test.** `StreamTiming.N702_*`.
