# N700: copies that are dropped, and replayed up to 4.5 s later, read clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** With no fault, a link dropped five copies of a keepalive of 20 a second and replayed them 4 s later. Every block was clean.

**Cause.** Such a stream forms a short group in each run, so none is too long to be vouched for. But a window reaches along all of them, and let the replay cancel the drop.

**Fix.** A copy that is made up for after its own limit, and over 1 s after it was sent, spoils its group and the group that its arrival is in. Their blocks are `identical_copies`.
It is no finding: a link that held that connection for 250 ms more during those 4 s has the same logs.

**Test.** `StreamTiming.CopiesThatAreReplayedSecondsAfterTheirDropAreNotVouchedFor` and `tests/bugs/verdicts/drop_and_late_replay_read_clean.py`.

**Cost.** Such an honest link gets those blocks of unknown contents too.
