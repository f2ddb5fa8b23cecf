# N6103: One run of a test that kills the tagger during a long spell delivered a connection out of order.

Status: fixed
Class: OTHER

**Found by.** A developer (a model), running the kernel tests in six shards on four cores, at a load of about 80, just after [the waits were redone](../waiting-for-another-cpu.md).

**How it showed.** In `GatesTest.AllPassesAfterAKillThoughNoProcessFollows` at `a:tx`, datagrams 69 and later came before 1 to 68. None was lost.

**Cause and fix.** Those of [N6555](N6555-end-of-a-full-spell-is-overtaken.md), by its symptom. That run could not be traced.

**Tried.** It passed 89 more runs beside five others, and 187 with CPUs taken away for up to 150 ms, which is too short.

**Test.** That one, and N6555's.
