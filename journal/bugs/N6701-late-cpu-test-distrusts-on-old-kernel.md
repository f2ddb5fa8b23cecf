# N6701: On an emulated Linux 6.1, `N2581_ALateCpuKeepsTheQueueThatAnotherJoins` often finds a harm at `rx`, so `make test-kernel` fails.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in `make test-kernel`'s run of ba74b7ef. 448 other tests passed, and [N5000](N5000-heavy-cgroup-test-fails-under-load.md) failed too.

**How it showed.** The test skipped itself, since its stall outlasted a spell, and its fixture then found that the tagger had counted one harm. That recurred in two of four more runs, and the other two only skipped.
The whole run before the [waits were redone](../waiting-for-another-cpu.md) did not show it.

**Cause.** The test's stall is a count of 400,000 readings of the clock, which takes an emulator far longer than a spell. A CPU was waited for only for a second, and then overtaken with distrust, as was documented. We did not time the stall in a failing run.

**Fix.** The stall ends after 50 ms at most, so the test now runs there and does not skip itself. It allowed three of eight rounds to fail, and now [none](../no-cpu-waits.md).

**Test.** That one.
