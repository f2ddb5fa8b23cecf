# N6701: On an emulated Linux 6.1, `N2581_ALateCpuKeepsTheQueueThatAnotherJoins` often finds a harm at `rx`, so `make test-kernel` fails.

Status: open
Class: TEST

**Found by.** A developer (a model), in `make test-kernel`'s run of ba74b7ef. 448 other tests passed, and [N5000](N5000-heavy-cgroup-test-fails-under-load.md) failed too.

**How it showed.** The test skipped itself, since its stall outlasted a spell, and its fixture then found that the tagger had counted one harm. That recurred in two of four more runs, and the other two only skipped.
The whole run before the [waits were redone](../waiting-for-another-cpu.md) did not show it.

**Cause.** Not traced, so the product may be at fault. The emulator may stretch the test's stalls past the second for which a CPU is waited for.

**Test.** That one.
