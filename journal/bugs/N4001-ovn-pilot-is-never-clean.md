# N4001: `make pilot` fails its OVN scenario, whose blocks are intact and never clean.

Status: open
Class: TEST

**Found by.** A developer (a model), in the first whole run of `make pilot` with that scenario. The other 16 passed.

**How it showed.** Every block read `timing_noise`, with no finding. Run by itself, where `intact` counts, `tests/pilot/ovn.sh` passes.

**Cause,** from reading. The scenario uses Open vSwitch's datapath in user space, and its taggers are at `rx` of that switch's ports. The manual lists that among the points where nothing can be held.
So the example shows OVN's verdicts, and not its timing. It needs a neighbour that carries its MACs, or the kernel's datapath under emulation. We did not loosen the check.
