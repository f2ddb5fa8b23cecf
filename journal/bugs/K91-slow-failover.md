# K91: after a verifier with 500,000 flows is killed, readers are behind for 5 to 7 s

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover --seconds 16 --disturb-after 6`. Readers are told.

**Cause.** The controller waits 1.4 s, and the heir then replays from the checkpoint.

**Fix.** Making the replay faster is speed work. The manual no longer says that verdicts stop for only about 2 s.

**Test.** `HeavyChain.Open_K91_IsCurrentSoonAfterAFailover`, expected to fail. The simulator does not count CPU, so the test gives
each step a fixed long time; it shows the outcome, not the cause.

**Cost.** None.
