# N7700: On Linux 6.1, holds at a veth's `rx` can put a local sender that keeps changing its CPU out of order.

Status: fixed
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

**Fix.** Before Linux 6.5, nothing is held at the `rx` of a veth, or of what may be above one, unless that CPU's `ksoftirqd` is real-time. `status` says so. The reordering happens before any hook, so no program could prevent it.
A card and a tap device bring their frames to the hook in order. On stock 6.1.197 under QEMU, the same sender was in order in 15 runs of 15 at `tx` with a trial of this round's other fixes, and in one run each at `tx` and at a tap device with the final programs. So the prods stay.

**Cost.** On a stock Debian 12, a chain that enters at a container's veth by `rx` needs a neighbour to be clean, a `tx` point, or that setting.

**Test.** `RxHarmTest.N7700_*` and `GuestTest.N7700_*`, in `make test-kernel`. The first was not run without the rule. The suite's other tests at a veth's `rx`, with the one above, now make `ksoftirqd` real-time there; those at `tx` and at tap devices leave it as it is.
