# N7405: while Linux's lock was busy, a log could pass its tap's last look at the declared queues

Status: fixed
Class: WRONG

**Found by.** A developer (a model), when `Pilot_congestion` failed in CI. It came with [the keeper](../linuxs-lock.md), and was never released.

**How it showed.** Some of a full shaper's drops lacked `congestion`. That was in 2 of 33 runs beside other tests, and in none of 32 before the keeper.

**Cause.** A tap reads its queues' counts every 0.1 s, behind that lock. Its log used to wait too. With the keeper the log went on, so a verifier could tell a drop before it had heard of the count.
The test below showed a log 0.5 s past the last look. That the pilot's two failures had this cause is inferred.

**Fix.** No log is complete for more than 0.1 s past the last finished look. So a tap with declared queues again waits for the lock.

**Test.** `KeeperTest.N7405_*`.
