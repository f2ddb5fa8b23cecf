# N3341: On Debian's Linux 6.12.124 no spell begins with a merged frame in a tunnel, so a chain of only such frames cannot carry its MACs.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), running the kernel tests on that kernel under emulation for [K54](K54-kernels-not-tried.md). It was not run on the real programs.

**How it showed.** Three cases of `TunnelGatesTest` held no frame, in 4 of 4 runs: `AGuestsPayloadNeverReachesAnotherNetwork` at both points, and `AFrameThatGroHasMergedComesBack` at `rx`.
Every frame came through whole. The same tests pass on 6.1.197 and 7.3.

**Cause.** The hub cannot make a plug of such a frame there. Linux lets no program make it a plain one, and 6.12.124 drops a merged frame that has lost its inner headers. A trace of `kfree_skb` gave `SKB_BAD_GSO`, in `__dev_queue_xmit`.
On 7.3 the same held for a merged frame of up to 256 bytes, whose tail was not cut.

**Fix.** Every merged seed has its tail cut. If no plug comes of it, it is sent again through a device that cuts it into packets, and the first of those is the seed. [Parking](../no-cpu-waits.md) needed that, since a frame with no barrier overtakes.

**Test.** `TunnelGatesTest.N3341_*`, which shows it only there: `KERNEL=linux-image-6.12-cloud-amd64 tests/kernel/on_debian_kernel.sh FOLDER build/kernel_tests`.
