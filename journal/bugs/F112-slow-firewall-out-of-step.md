# F112: after a restart, a slow firewall's witness counted delivered packets as policy drops

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** 2,150 of 2,600 delivered packets counted as blocked, and one as injected. A few did with no restart.

**Cause.** An old keepalive that left was taken for one that had just entered, and so seemed to overtake everything before it. Each later keepalive
then did the same.

**Fix.** We first planned to get back in step by undoing such matches, but a witness cannot tell them from a function with a fast lane for keepalives.
So it learns how long overtaken packets have turned out to take, from those that leave after all and from those that it never saw enter. For 10 s it
then waits twice as long. Our first version let the newest of several copies count as passing the older, which failed the test of a stalled function.

**Test.** `SlowFirewall`, with and without a restart. The tester's script and its control now count no policy drop.

**Cost.** After such a straggler, a blocked packet may hold its chain's verdicts for up to 1.2 s, not 50 ms.
