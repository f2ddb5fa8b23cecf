# N7700: On Linux 6.1, holds at a veth's `rx` can put a local sender that keeps changing its CPU out of order.

Status: open
Class: HARM

**Found by.** A developer (a model), in `make test-kernel`'s suite at 316a6b6e, on a machine at a load of 120.

**How it showed.** `NoisyGatesTest.N6553_SoDoesOneThatKeepsMovingItself/0` got all its packets, but not in order. Its sender changes CPU every ten packets, and nearly every packet is held. The case at `tx` passed its one run.

| On Debian's 6.1 under QEMU, with two CPUs | Runs of 3 s that were reordered |
|---|---|
| That test | 6 of 13 |
| The same, and `ksoftirqd` is a real-time thread | 0 of 14 |
| Like traffic from a small program, with no ChainWitness | 0 of 25 |

**Cause.** Not traced. The second row points to [N1391](N1391-local-flood-on-old-kernels.md)'s: a release wakes `ksoftirqd`, and frames wait for it in the old CPU's backlog, before any hook, while the new CPU's pass.
We did not look whether the tagger got them out of order, nor try spells of 3 ms, a quiet machine, or the programs from before [parking](../no-cpu-waits.md).

**Workaround.** Make `ksoftirqd` real-time, as the manual advises before Linux 6.5.

**Test.** That one. It is unchanged, so `make test-kernel` fails now and then.
