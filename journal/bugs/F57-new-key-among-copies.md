# F57: A new key among identical packets accuses an honest function that takes about a second

Status: open

**Found by.** A tester (a model).

**How it showed.** A function of 150 ms to 1 s, a keepalive, 60 other packets a second, and `rotate-key`. On the real programs the cases of
150 and 300 ms now pass. That of 1 s still gave four `inject`, in the one run made, though it passes on the played chain.

**Cause.** The new log's first copies take the arrivals of old ones that the function still holds. So the function seems quick, and the
surplus is an `inject` when the keepalive ends.

**Fix.** In part: copies are kept in step with the other packets, a keepalive counts once as an overtaker, and a stream that met blindness
may end with extra copies ([copies-in-step.md](../copies-in-step.md)). The real run's remainder was not traced.

**Test.** `Keepalives.Open_K17_ALoneKeepaliveOnASlowHopIsNotAccused` has such stories. `Keepalives.ANewKeyAccusesNoSlowFunction`, which
fails on the old code, holds what is mended.

**Cost.** See [K31](K31-deed-in-a-stream-untold.md).
