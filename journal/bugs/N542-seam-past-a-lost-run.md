# N542: a new verifier that met an overrun log told of drops in blocks that had been clean

Status: fixed

**Found by.** A reviewer (a model), in `simulate --small-logs --seed 7001220`, while tracing [K39](K39-small-logs.md).

**How it showed.** A stray with `drop 4 at tagger>firewall`, of packets that nobody had touched. The first guess was that they had to be copies. They need not: the stream of copies and
its replay only keep the checkpoint back.

**Cause.** A checkpoint says how many packets after the next point's cursor belong to runs that a replay does not read, and the replay sets that many aside. If the
witness had lost the details of that first run, and it could not be matched, it was passed over and gave no packets. The count then fell on the next run's, which went missing.

**Fix.** Nothing is set aside after a run that was passed over. That is how a replay already reads a log whose cursor has been overrun.

**Test.** `LostLogs.ARunThatIsPassedOverInAReplayMakesNoLaterPacketADrop`. Four of its 35 stories fail without the fix.

**Cost.** None.
