# N2582: `make test-package` failed, since a chain in the kernel had no clean block.

Status: fixed
Class: TEST

**Found by.** A developer (a model), at 7b8ace19, on four cores that also ran another emulator and many tests.

**How it showed.** The inline chain read clean. `expect_kernel_taps` then saw no clean block in 240 s. `make test-kernel` passed beside it.

**Cause.** We first guessed the load, or [the new limit on spells](../fitting-spells-to-queues.md). A second run failed alike, and the tagger's log on its disk gave the cause.
Since 7d8af31a a tagger on Linux before 6.5 holds nothing for a sender of raised priority ([N1391](N1391-local-flood-on-old-kernels.md)), and the lab's sender raises its own.

**Fix.** The test's sender runs at the usual priority. Such a sender's chain is still never clean on those kernels, which is a cost of N1391's mend.

**Test.** `make test-package`, which then passed (one run).
