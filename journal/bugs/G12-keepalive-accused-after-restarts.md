# G12: an untouched keepalive read `inject` after restarts

Status: fixed

**Found by.** A tester (a model), on release 207f277. Two witnesses and the verifier restarted on a path of 1.1 s, and the keepalive was accused when it ended, 30 s later.

**Fix.** [Deciding by counts](../deciding-by-counts.md) pairs no copies, so a restart leaves no wrong pairing behind. The tester's script, on the real programs, had no finding in three runs of 32 chains.

**Test.** `Keepalives.G12_OneOnASlowPathIsNotAccusedAfterRestarts` plays that script's story in the simulator, at 16 phases of the keepalive. We did not run it on the old code.
