# N1391: before Linux 6.5, a local flood on a starved machine loses packets, and a hold may be the cause

Status: open
Class: LOSS

**Found by.** A developer (a model), on Linux 6.1 under emulation. A reviewer (a model) filed it, and ran nothing there.

**How it showed.** A flood of 10,000 packets under many spells lost 188 to 3,868 in some runs, each time what the backlog had dropped ([holding-in-the-kernel.md](../holding-in-the-kernel.md)).

**Cause.** That kernel leaves all receiving to `ksoftirqd` once it has been woken, and a long release is one way to wake it.

**What was tried.** Nothing. First run the same flood there with no holds. If it loses as many, this is no bug.

**Test.** None fails in CI, which lacks that kernel. Take the pacing out of `GatesTest::flood`, and run `make test-kernel` on a loaded machine.
