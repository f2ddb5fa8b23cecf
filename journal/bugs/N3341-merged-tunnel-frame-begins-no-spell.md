# N3341: On Debian's Linux 6.12.124 no spell begins with a merged frame in a tunnel, so a chain of only such frames cannot carry its MACs.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), running the kernel tests on that kernel under emulation for [K54](K54-kernels-not-tried.md). It was not run on the real programs.

**How it showed.** Three cases of `TunnelGatesTest` held no frame, in 4 of 4 runs: `AGuestsPayloadNeverReachesAnotherNetwork` at both points, and `AFrameThatGroHasMergedComesBack` at `rx`.
Every frame came through whole. The same tests pass on 6.1.197 and 7.3.

**Cause.** Not traced. Probably the hub cannot make a plug of such a frame there (`trim` in `plugs.h`). We read that kernel's `bpf_skb_adjust_room` and found no refusal that fits.

**Fix.** None was tried. Those three cases still fail on that kernel.

**Test.** `TunnelGatesTest.Open_N3341_*`, which runs only there: `KERNEL=linux-image-6.12-cloud-amd64 tests/kernel/on_debian_kernel.sh FOLDER build/kernel_tests`.
