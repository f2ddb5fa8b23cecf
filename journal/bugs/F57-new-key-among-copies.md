# F57: A new key among identical packets accused an honest function that takes about a second

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A function of 150 ms to 1 s, a keepalive, 60 other packets a second, and `rotate-key`. On the real programs the cases of
150 and 300 ms now pass. That of 1 s still gave four `inject`, in the one run made, though it passes on the played chain.

**Cause.** The new log's first copies take the arrivals of old ones that the function still holds. So the function seems quick, and the
surplus is an `inject` when the keepalive ends.

On a hop of over 400 ms every other packet is missing and then late, so none keeps the copies in step. The copies then never seem to
overlap, are no group, and inherit no excuse. The first of them also seemed to overtake the packets before it, which then read as dropped.

**Fix.** A stream that has run since a tap was blind may end with copies to spare, whether or not it is a group, and for 3 s after blindness
it takes three different packets to overtake one ([loose-streams.md](../loose-streams.md)). The tester's script passes on the real programs.
Stories with several faults at once are left, as [N42](N42-untouched-traffic-in-the-simulator.md).

**Test.** `Keepalives.ALoneOneMayEndWithCopiesToSpareAfterANewKey` and `Keepalives.OvertakeNothingJustAfterANewKey`. Both fail on the old code.

**Cost.** In such a stream, a replay is of unknown contents if it comes within 3 s of the blindness or when the next copy is overdue, until another
packet has shown the stream to be in step.
