# N5000: `N1391_OnlyAHeavyCgroupStopsTheHolds` often fails at `rx` on a loaded emulator.

Status: open
Class: TEST

**Found by.** A developer (a model), on Linux 6.1 under QEMU.

**How it showed.** The test asserts that nothing is held while its sender is in a heavy cgroup. Repeated 20 times, with two emulators on three busy cores, it found frames held in 13, both before and after [the prod](../prodding-softirqs.md).

**Cause.** Not traced. Its sender sleeps between frames, and we guess that `ksoftirqd` receives one meanwhile, when no heavy task wants the CPU and the rule allows a spell.
