# N2643: `node drain` calls a ledger node safe to stop just after another has stopped.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** operations.md: with no spare, a ledger node is "Safe while all the other replicas are healthy".
Of three ledger nodes, one was drained, stopped and undrained, as in a scripted restart whose node is slow to come up. The next was then called safe to stop. Once it was stopped, reads got 503. Nothing was lost.
It showed in about one try of four: in 5 of 5 runs of several tries with the commands, and in 5 of 5 with their requests. With a pause of 3 s it passed in both runs.

**Cause.** Only read. `leave_in_place` in `src/control/drain.cc` goes by the last report of each leader, which may be from before the drain began, and from before the other node stopped. `not_serving`, which guards an expulsion, reads the same reports (N2648).

**What closed it.** Every other member must have been heard at the present revision, which the drain itself raised. An expulsion still goes by reports of up to 1.4 s ago.

**Test.** `Drain.N2643_*`. We saw it fail without the fix. The tester's script passes.
