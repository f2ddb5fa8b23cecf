# N2582: `make test-package` failed in its last run, on starved cores, since a chain in the kernel had no clean block.

Status: open
Class: TEST

**Found by.** A developer (a model), at 7b8ace19, on four cores that also ran another emulator and many tests.

**How it showed.** The inline chain read clean. `expect_kernel_taps` then saw no clean block in 240 s. `make test-kernel` passed beside it.

**Cause.** Not known. It may be the load, or [the new limit on spells](../fitting-spells-to-queues.md). It has not been run again.

**Test.** `make test-package`.
