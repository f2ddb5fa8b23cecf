# N1050: a kernel tagger that is paused just after its start still takes packets

Status: fixed

**Found by.** A developer (a model), in a whole CI run.

**How it showed.** `GatesTest.APauseTakesNoPacketThatComesAfterIt` failed once under the sanitizers, on a busy machine: 99 of 100 packets were held for a paused process. 224 runs beside busy loops did not repeat it.

**Cause.** The flag of [K76](K76-pause-takes-later-packets.md) is raised before its thread exists, and a pause clears it only by waking that thread. One that has yet to run is stopped with the flag up.
The new test shows that. That it is what failed in that one run is likely, and not proved.

**Fix.** The tagger waits until the thread runs at its real-time priority. A few instructions remain between that and its sleep, and the same after each nudge. The lease bounds those, as before.

**Test.** `Sentinel.TellsOfAPauseThatComesAsSoonAsItIsMade` fails without the wait, and passed 300 of 300 runs with it. The test that had failed is unchanged.

**Cost.** One wait for a thread, at the start.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.APauseLosesNothing` stands in the place of its library tests.
