# N4001: `make pilot` fails its OVN scenario, whose blocks are intact and never clean.

Status: fixed
Class: TEST

**Found by.** A developer (a model), in the first whole run of `make pilot` with that scenario. The other 16 passed.

**How it showed.** Every block read `timing_noise`, with no finding. Run by itself, where `intact` counts, `tests/pilot/ovn.sh` passed.

**Cause.** The scenario uses Open vSwitch's datapath in user space, and its taggers were at `rx` of that switch's ports. The switch has its copy of a frame before any filter runs, so nothing can be held there.

**Fix.** The example does what the manual tells a provider to: each port is on a Linux bridge of its own, which a veth joins to the switch. Its checks and the chain's settings are unchanged.
A neighbour would not have helped, since it would be behind the same switch. OVN on the kernel's datapath is still not tested.

`make pilot` also runs it with the ports right on the switch, where `intact` counts.

**Test.** `PILOT_TIMING=1 tests/pilot/ovn.sh`, as `make pilot` runs it.
