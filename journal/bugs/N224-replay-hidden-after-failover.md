# N224: after a change of verifier or a rewind, a replay of a packet that came late is never told, and its blocks are clean

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** A link held 20 packets for 2 s, and sent them again 13 s later. After a failover in between, or a rewind that the first link can provoke, there were 20 drops and no injection.

**Cause.** The checkpoint listed every loss of the last 30 s as awaited, even one that had turned up. The next copy was taken for its arrival.

**Fix.** A loss remembers the run in which it came late. It is listed only if the replay will read that run as new.

**Test.** `NextOwner.AReplayOfAPacketThatCameLateIsTold`.

**Cost.** None.
