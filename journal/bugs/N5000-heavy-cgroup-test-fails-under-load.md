# N5000: `N1391_OnlyAHeavyCgroupStopsTheHolds` often fails at `rx` on a loaded emulator.

Status: fixed
Class: TEST

**Found by.** A developer (a model), on Linux 6.1 under QEMU.

**How it showed.** The test asserts that nothing is held while its sender is in a heavy cgroup. Repeated 20 times, with two emulators on three busy cores, it found frames held in 13, both before and after [the prod](../prodding-softirqs.md).

**Cause.** The test's. Its sender sleeps between frames, and by the runs below `ksoftirqd` receives one meanwhile, when no heavy task wants the CPU and the rule allows a spell.

**Tried.** A second thread of that cgroup spun on the sender's CPU. The test as it is failed 4 runs of 8. With the thread no frame was held in 28, which bears the guess out.
But it starved `ksoftirqd`, so that 3 of those failed in other ways, as with a saturated CPU. It was not kept.

**Fix.** The sender stays awake until each frame has been received, and sleeps only then. The test asserts what it did before.
